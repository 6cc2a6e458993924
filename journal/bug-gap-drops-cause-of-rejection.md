# A gap dropped the cause of a listed rejection

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A binding conflict was listed as `conflict_outdated`. After a restore with a gap it stayed rejected and listed, but without that cause, so the supervisor no longer saw that it would have succeeded. This needs a second copy without a prediction, as `list` or a `deferred` reply logs.
- **Cause.** The resubmission repeats the rejection without running the write. The second copy then lists it, and `ExceptionWriter.restoreException` left an existing entry alone.
- **Fix.** That method adds the lost causes to a rejection's entry, and its details if those were lost too (`CommandFeature.AMENDED_REJECTIONS`). A commit runs again, so it gets its causes from that run. The entry's new version makes a later gap take it for a duplicate's, which changes nothing: no copy of a rejection runs.
- **Test.** `ExceptionIdentityTest.recoveryKeepsTheCauseOfARejectionThatHasASecondCopy`, over two gaps.
- **Cost.** It needs command version 5, so a finalized fleet.
