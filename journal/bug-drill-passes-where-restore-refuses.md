# The drill passed where the restore refused, and one file stopped the archive

- **Found by** an independent tester and a reviewer (models).
- **Symptom.** `verify-backup` exited with 0 beside full witnesses or a damaged archive, and `restore` with 1. A damaged `end` file or a plain file in a generation's directory stopped the archive for good.
- **Cause.** The drill was a second, shorter copy of the restore's checks. The archive read every entry as a member's directory, and nobody rewrites a former leader's `end`.
- **Fix.** The drill is the restore's `RestorePlan`. A damaged `end` counts as missing, the fork point then comes from the start record, and plain files are skipped.
- **Cost.** The drill reads the archive's last files. The leader archives again what only the damaged `end` covered.
- **Test.** `RestorePlanTest.drillRefusesFullWitnesses`, and `ArchiveTest.damagedEndFilesAndStrayFilesStopNeitherTheArchiveNorARestore`.
