# A reported binding conflict became an exception when its write was resent

- **Found by** an independent tester (a model) of the write path. Release 0.2.0 does not have the bug.
- **Symptom.** At a cut site, a scanner was told a binding `conflict`, submitted a replacement, and restarted. After the heal, the original was listed as "Accepted, with no prediction". A supervisor's retry then reserved the stock twice.
- **Cause.** The answer to a retry ignored `attempt: after_conflict`, and withheld the conflict as `deferred`. That prediction was logged, and a rejection of a deferred write is an exception. A node without the first copy did the same if it lacked the write's predecessor.
- **Fix.** Both paths answer such a resend with the conflict of the logged copy (`WriteReplyCollector.repeatReportedConflict`).
- **Cost.** None.
- **Why the checks missed it.** They demanded exceptions, but forbade none. `BindingWriter` now requires `conflict` as the answer to every such resend.
- **Test.** The two `resendAfterAReportedConflict` tests of `ReportedPredictionTest`.
