# A recovery rejected committed writes whose verdicts had expired

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A site's writes committed after the backup, and their verdicts expired. Then the site was retired or their principal revoked, and an admin repeated that after the restore. The recovery rejected the writes as `forbidden`, and listed them only as `unknown`. A version that was superseded later gave each a false `version_closed` exception.
- **Cause.** Only a reported verdict made a recovery hide later catalog changes from a write. Without one, the write ran like a pending one.
- **Fix.** The site node reports `had_committed` if the session has passed the write's sequence, the write did not predict a rejection, and no exception or unpredicted verdict shows one. The write then runs like any committed one, under the catalog at its estimated position.
- **Cost.** A report has a new field, and logged steps without it run as before. A write still meets the current catalog if its commit is uncertain: release 0.2.0 or earlier accepted it, it preceded an `authorize-history`, or it is listed as `duplicate_unverifiable`.
  A revocation no longer stops [one kind of copy that never ran](bug-recovery-runs-unverifiable-copy.md).
- **Regression.** The first fix also hid later procedure versions. A tester of it showed that a write which had been pending while its version was superseded then met no record rule.
  Such a write now sees the current procedures, as in release 0.5.0, and its own version as open. So it also meets a rule that it had preceded.
- **Why the checks missed it.** The tests of expired verdicts changed no catalog, and those of catalog changes let no verdict expire.
- **Test.** `ExpiredCommitRecoveryTest`.
