# A `confirm-gap` that failed made its generation final

- **Found by** an independent tester (a model) of the restore's plan.
- **Symptom.** `confirm-gap` failed with "was registered again with another definition". The manual's remedy, a second restore, exited with 0 and kept the wrong version. The only way on was `--ignore-catalog-changes`, and a site's resubmitted call then wrote 2 units where it had written 1.
- **Cause.** The command commits `confirm_gap` before it learns what blocks the resubmission. The restore and the backup schedule took that call as the end of the provisional generation.
- **Fix.** A gap's generation becomes final with its first resubmission or its authorization. The restore looks for those steps in the log, and the schedule for their records.
- **Cost.** None.
- **Test.** `RestorePlanTest.blockedConfirmationLeavesTheGenerationProvisional`.
