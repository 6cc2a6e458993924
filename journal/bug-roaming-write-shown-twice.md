# A write that two sites accepted showed twice

- **Found by** simulator seed 6008400 and a review, and then shown on real processes by an independent tester (a model).
- **Symptom.** A receipt of 5 units showed as 10 at a site that got the partition after the commit, or that returned after the verdict had expired. It committed once.
- **Cause.** The session mark that hides the second copy was not written while only one replica set used the partition. It was also deleted with the session's last verdict, whatever a cut site still held.
- **Fix.** Commands of version 3 always write marks. A session's last verdicts and its marks now expire only once every other replica set that uses a marked partition is sealed past them (`MarkRetention`). The expiry requests those seals, about once in each retention period.
- **Alternatives.** Writing the marks when a partition gains a second set needs a scan of all the first set's sessions in one command. Deferring a returning site's whole old tail would hide its bookings if the link failed again.
- **Second fix.** A copy that a site accepted *after* the marks had expired still showed twice until it was uploaded. A resend now says how long ago its write was submitted (`resend_age_ms`), and a site defers it from the shorter verdict retention on.
  Both clients store the time of each submission, and send the age from one hour on, for a write of which a node may hold a copy. An age needs no agreement between the device's clock and the node's. A younger resend omits it, so nodes of 0.6.0 accept that.
  A partition that only one set used under release 0.2.0 has no marks for that release's writes.
- **Why a site cannot do it alone.** A receipt of session S commits through another site, and its reply is lost. In a second history, the same receipt commits under session T. Sessions are unbounded in number and a site's disk is not, so for some S and T a site ends in the same state in both.
  It is cut off, and gets the receipt of S without a token: a resend in the first history, and a new write in the second. The right stock is 5 in one and 10 in the other. It could only defer the write, and so would have to defer every new session's writes while it is cut.
- **Not chosen.** A resend with `observations` or a token shows that it is one, but not whether it has committed. The only bound that a site has on expired marks is its own seal, which every expiring reservation advances.
  Deferring the resends from before that seal would refuse the reads of ordinary scanners that move between two cut sites.
- **Cost.** One more record for each session and partition in a command, in unshared partitions too. A dead site node delays the expiry of the last verdicts of the sessions that share a partition with it, until it is replaced, or removed and revoked.
- **Why the checks missed it.** The oracle waived the check for every write that was older than the retention. It now waives it only for a copy that was accepted at a CSN past a verdict that may have expired, or at a site that has lost a disk.
- **Test.** `DuplicateWriteTest.retryIsHiddenAtASiteThatGotThePartitionAfterTheCommit` and `marksOutliveTheRetentionWhileACutSiteMayHoldACopy`. For the second fix, `retryThatFollowsTheExpiryOfItsMarksIsHiddenAtACutSite`, and a test of each client's outbox.
