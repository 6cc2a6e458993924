# A resend observed again after its procedure had changed

- **Found by** an independent tester (a model).
- **Symptom.** A cut site acknowledged a call on one loan. A new version of the procedure added an observed variable. The resend at another site ended another worker's loan, and nothing was listed.
- **Cause.** The resend ran the newest version, and silently dropped `observations` that did not fit it.
- **Fix.** A resend runs the version of its acknowledgement while that is open. If it is closed or unknown to the node, a version that observes and chooses alike takes the values. Otherwise the node refuses the copy, which the client sees as `outcome_unknown`. The first copy then decides, or the call is [listed](bug-refused-scan-is-not-listed.md) if that copy is lost.
- **Test.** `DelayedScanTest.resendNeverRunsWithoutItsObservations`.
- **Cost.** Such a resend waits on its device until the first copy has a verdict, or the node has the version.
