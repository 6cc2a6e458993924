# A reported binding conflict became an exception when its write was resent

- **Found by** an independent tester (a model) of the write path. Release 0.2.0 does not have the bug.
- **Symptom.** At a cut site, a scanner was told a binding `conflict`, submitted a replacement, and restarted. After the heal, the original was listed as "Accepted, with no prediction". A supervisor's retry then reserved the stock twice.
- **Cause.** The answer to a retry ignored `attempt: after_conflict`, and withheld the conflict as `deferred`. That prediction was logged, and a rejection of a deferred write is an exception. A node without the first copy did the same if it lacked the write's predecessor.
- **Fix.** Both paths answer such a resend with the conflict of the logged copy (`WriteReplyCollector.repeatReportedConflict`).
- **After an upgrade.** A second tester, of upgrades, found the same exceptions for conflicts that release 0.2.0 had reported, whose outboxes have no `attempt`. A node now repeats the conflict of a write in that release's format. A first version made an exception for writes with two copies, and left the Java scanners' writes listed. The earlier release gave that answer unconfirmed, so another copy can still overturn it, and is then listed.
- **Cost.** None.
- **Why the checks missed it.** They demanded exceptions, but forbade none. `BindingWriter` now requires `conflict` as the answer to every such resend.
- **Test.** The two `resendAfterAReportedConflict` tests of `ReportedPredictionTest`, and `conflictThatAnEarlierReleaseReportedIsRepeatedAndIsNoException`.
