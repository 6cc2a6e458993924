# A removed node's copy overturned a reported binding conflict

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** A cut node was removed from its site, did not know it, and accepted a write. The retry, without `attempt`, got a binding `conflict` from another node. The removed node reconnected first, and the write committed.
- **Cause.** A conflict was confirmed once the site's current nodes had no other copy. A removed node uploads until it is revoked.
- **Fix.** No conflict is confirmed while the site has a removed node that is not revoked.
- **Cost.** Until that last step of a removal, a client without `attempt` gets such a conflict only with its verdict.
- **Why the checks missed it.** The simulator removes no site node.
- **Test.** `ReportedPredictionTest.conflictIsNotReportedWhileARemovedNodeCanUploadACopy`.
