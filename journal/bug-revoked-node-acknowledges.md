# A revoked site node stayed ready, and acknowledged writes that got no verdict

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A running node was revoked, as after a leaked key. It had applied its revocation, but clients went on using it, although the site's other nodes were connected.
- **Cause.** Readiness asked whether the catalog lists the node and its site, but not whether it revokes the node.
- **Fix.** A site node is not ready while its catalog revokes its principal or the certificate that it has loaded. It goes on connecting, so a reinstatement or a new certificate ends that.
- **Why the checks missed it.** The tests looked only at the links of a revoked node.
- **Test.** `FleetChangeTest.revokedNodeServesNoClientUntilItIsReinstated`, and `LinkTest.roleKnowsTheIdOfTheLoadedCertificate`.
