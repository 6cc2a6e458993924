# Faults of the first audits

- **Found by** an independent tester (a model), before release 0.8.0. The [audits](bug-pallet-has-two-titles.md) caused all but the second.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The site that had the pallet first got `duplicate_pallet` without the pallet's id | A token sees a cause's key only if it may read the cause's partition, and both causes named the creator's | Each site's cause names its own partition | `DuplicatePalletTest.causeOfEachSiteNamesThePartitionOfThatSite` |
| That entry said "Done, but with another result (withheld true)" | The explanation compared the prediction with the placeholder of a withheld result | It says that the result is withheld | `ExceptionApiTest.withheldResultIsNotExplainedAsAnotherResult` |
| An onward shipment that was predicted to fail committed with a quarantined pallet, and was listed | `handover_audit` took every prediction for an acknowledged shipment | It rejects one whose prediction was a conflict | `QuarantineTest.onwardShipmentThatWasPredictedToFailIsRejected` |
| `revert --after` refused the writes of `audit-pallets`, and exited with 1 | The planner took their changes of `_audit` for changes of exceptions | It ignores that partition | `RevertTest.auditOfPalletsLeavesNothingToRevert` |

- **Cost.** None.
