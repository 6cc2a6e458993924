# A repeated revocation named a time that did not apply

- **Found by** an independent tester (a model) of fleet changes and access.
- **Symptom.** A second `revoke` with a later `--since` said that writes from that time are rejected. The earlier time still applied.
- **Cause.** The sentence for `--since` replaced the one about the earlier revocation.
- **Fix.** The command prints both.
- **Cost.** None.
- **Why the checks missed it.** No test repeated a revocation with other options.
- **Test.** `CredentialScenarios.revocationRejectsThePendingWritesThatItsOptionsSelect`.
