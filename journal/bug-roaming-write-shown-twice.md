# A write that two sites accepted showed twice

- **Found by** simulator seed 6008400 and a review, and then shown on real processes by an independent tester (a model).
- **Symptom.** A receipt of 5 units showed as 10 at a site that got the partition after the commit, or that returned after the verdict had expired. It committed once.
- **Cause.** The session mark that hides the second copy was not written while only one replica set used the partition. It was also deleted with the session's last verdict, whatever a cut site still held.
- **Fix.** Commands of version 3 always write marks. A session's last verdicts and its marks now expire only once every other replica set that uses a marked partition is sealed past them (`MarkRetention`). The expiry requests those seals, about once in each retention period.
- **Alternatives.** Writing the marks when a partition gains a second set needs a scan of all the first set's sessions in one command. Deferring a returning site's whole old tail would hide its bookings if the link failed again.
- **Still open.** A copy that a site accepts *after* the marks have expired, so 90 days after a verdict that the client never fetched, shows twice until it is uploaded. A cut site can recognize it only from a record of every session of the fleet, kept for ever, which would grow without bound on each site's disk. A partition that only one set used under release 0.2.0 has no marks for that release's writes.
- **Cost.** One more record for each session and partition in a command, in unshared partitions too. A dead site node delays the expiry of the last verdicts of the sessions that share a partition with it, until it is replaced or removed.
- **Why the checks missed it.** The oracle waived the check for every write that was older than the retention. It now waives it only for a copy that was accepted at a CSN past a verdict that may have expired, or at a site that has lost a disk.
- **Test.** `DuplicateWriteTest.retryIsHiddenAtASiteThatGotThePartitionAfterTheCommit` and `marksOutliveTheRetentionWhileACutSiteMayHoldACopy`. `retryThatFollowsTheExpiryOfItsMarksIsHiddenAtACutSite` is expected to fail.
