# A second gap counted the first one's resubmissions

- **Symptom.** After a second restore with a gap, `gap-report` listed three cut nodes as both resubmitted and missing. No write was affected.
- **Cause.** The list of resubmitted nodes came from each node's stored progress, which the second backup still had from the first gap.
- **Fix.** It uses the test of the missing nodes' list: the progress must be newer than the latest restore.
- **Test.** `RecoveryEnvironmentTest.resubmissionAfterAnEarlierGapDoesNotCountInTheNext`.
