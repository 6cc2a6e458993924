# A session's write at headquarters overtook its writes at a held site

- **Found by** an independent tester (a model) that checked a history with a restore under load.
- **Symptom.** A site had reported, and was held for another site's report. One of its sessions sent `release_stock` to a commit node. That ran before the held reservation, and got `unknown_reservation`.
- **Cause.** The gate knew a site's session only by the verdicts in the restored state. A session that began after the backup had none while its writes were staged.
- **Fix.** The rule [for a late site](bug-headquarters-write-overtakes-late-site.md), which does not depend on where the predecessor is.
- **Cost.** As there.
- **Why the checks missed it.** No client of the restore seeds wrote at headquarters, and their roaming sessions ended with the loss. Some now pause after a verdict, and send their next write to the restored group.
- **Test.** `HeadquartersOrderTest.writeWaitsForItsPredecessorAtAHeldSite`.
