# Revoking a node claimed to reject pending writes

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `revoke --principal node:X --all-pending-writes` printed "All pending writes are rejected", but the writes that the node had passed to its peers ran.
- **Cause.** A revocation matches a write's credential and principal, which are the client's. The command printed the same text for a node.
- **Fix.** For a node or its certificate, the command and the manual say that the clients' writes are not rejected. A write does not name its node, so rejecting them would be a new feature.
- **Cost.** None.
- **Why the checks missed it.** The options were tested only with clients.
- **Test.** `CredentialScenarios.revokeTakesEffectOrFails`.
