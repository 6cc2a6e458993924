# The deletion of an empty stock record discarded its latest count

- **Found by** an independent tester (a model) of the fix in [bug-site-deletion-loses-stock.md](bug-site-deletion-loses-stock.md).
- **Symptom.** A cut site deleted 10 units. Headquarters counted 0, deleted the record and received 10, which the site's deletion then destroyed, unlisted. A site's count was also superseded by its own earlier deletion.
- **Cause.** Only a deletion that removed units left a marker, and that condition could differ between the prediction and the commit.
- **Fix.** Every deletion of an existing record leaves the marker.
- **Cost.** One marker for each deleted SKU.
- **Why the checks missed it.** They crossed only deletions of records with units.
- **Tests.** `CountTest.deletionOfAnEmptyRecordSupersedesAPendingDeletion` and `ownDeletionDoesNotSupersedeACount`.
