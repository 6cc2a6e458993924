# A revert rejected or overrode a site's writes

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cut site's pick was rejected with `holding_changed` after a mistaken release had been reverted. The same held for a partial pick, a booking and a pallet claim | A revert is an import, and the rules give an imported holding a new id | Rules get the parameter `is_revert`, and then keep the image. A reservation's expiry is scheduled again under the old id, since the first may have run and found nothing | `RevertTest.cutSiteUsesARestoredHolding`; `revertingEveryLaterWriteRestoresTheRecords` now compares ids too |
| The revert of an import that added a holder left the holder | The rules copy holder fields that an import omits | The same parameter | `revertRemovesTheHolderThatAnImportAdded` |
| With the pack of release 0.6.0, a reservation was reverted without waiting for its site | Only the new pack declares holdings | A record with `holder_site` that no rule declares is refused, with the remedy | `refusesAHoldingThatNoRuleDeclares` |
| An imported reservation without a site, which any site may pick, waited for none | The planner looked only at the site field | It counts as held by headquarters | `reservationWithoutASiteWaitsForEverySite` |
| A run that restored a holding and then removed it left it unmarked in between, after the seal. So did the end of one of two reverts of one holding | The mark was only a field of the record, so it could not outlive the record or the first revert | `RevertMarks` counts the announcements of each key, and a revert marks what it restores | `holdingKeepsItsMarkUntilItsLastAnnouncedRevertEnds` |
| An owner's write between its seal and the revert's frame had site scope, and could still change | Owned records had no mark | The announcement puts one into the owner's internal partition, and a prediction that uses the record has fleet scope. Nodes of release 0.6.0 ignore it, so such a revert is refused until the upgrade is finalized | `OwnedPartitionTest.recordHasFleetScopeWhileItsRevertIsAnnounced` |

One flag for the whole replica set would have been simpler than a mark for each owned record. But a revert that waits for a cut site lasts until the admin runs it again, and the site would lose site scope for all that time.

Comparing the catalog with the bundled pack in the command would have kept the name `holder_site` out of the engine. It would miss callers of the HTTP API, and packs that were derived from the freight pack.
