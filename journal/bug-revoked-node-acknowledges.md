# A revoked site node stayed ready, and acknowledged writes that got no verdict

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A running node was revoked, as after a leaked key. It had applied its revocation, but clients went on using it, although the site's other nodes were connected.
- **Cause.** Readiness asked whether the catalog lists the node and its site, but not whether it revokes the node.
- **Fix.** A site node is not ready while its catalog revokes its principal or the certificate that it has loaded. It goes on connecting, so a reinstatement or a new certificate ends that.
- **A gap in that fix.** A tester (a model) of the upgrade revoked a node while it was down. Every link was then refused, so it never got the record. A node that reaches no commit node, itself or through a peer, now also takes an authenticated peer's refusal as the news, until a link opens.
  It forgets that at a restart, and so is ready until its next refusal. At first any open link outweighed the refusal, so two revoked nodes kept each other ready; `RevocationReportsTest` has that case.
- **Cost.** At a cut site, a node cannot tell a peer that missed its reinstatement from one that knows of a new revocation. So it is not ready while that peer runs, and for 3 s longer. Without that timeout, a tester found it still refusing writes after the peer had stopped.
- **Why the checks missed it.** The tests looked only at the links of a revoked node.
- **Test.** `FleetChangeTest.revokedNodeServesNoClientUntilItIsReinstated`, `LinkTest.roleKnowsTheIdOfTheLoadedCertificate` and `roleLearnsOfItsRevocationFromARefusedLink`.
