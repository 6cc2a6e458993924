# A site that was added after a recovery stopped another site's verdicts

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A recovery was complete, and a new site's machines had not started. One write whose predecessor was lost with headquarters then held its site's upload.
- **Cause.** The [delay of uploads](bug-new-write-overtakes-late-site.md) lasted while any site of the present catalog lacked a report.
- **Fix.** Once every expected report has run, a step records that, and no upload is delayed again.
- **Cost.** One CSN for each recovery. A site that is added before then counts as missing until its nodes connect.
- **Why the checks missed it.** No test added a site after a recovery.
- **Test.** `RecoveryOrderTest.siteThatIsAddedAfterACompleteRecoveryHoldsNoUpload`.
