# A site whose generation was reused lost its writes at the next recovery

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** An admin passed a `--generation` that only a cut site already followed. That site then refused the history without a reason. After the next restore, it followed without reporting its writes.
- **Cause.** The two histories shared their CSNs, so the site's verdicts seemed to precede the fork point.
- **Fix.** A report treats a generation as lost if its history id differs from the restored catalog's. The site's `uplink_error` names the generation to restore with.
- **Cost.** None.
- **Why the checks missed it.** The test of [reused generations](bug-restore-reuses-generation.md) had every site connected.
- **Test.** `RestoreGenerationTest.furtherRestoreRecoversASiteWhoseGenerationWasReused`.
