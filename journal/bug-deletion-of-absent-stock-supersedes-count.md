# A site's own deletion of an absent stock record supersedes its count

This bug is open.

- **Found by** an independent tester (a model) of the fixes for stock deletions.
- **Symptom.** A cut site deletes a stock record that its view lacks, and counts 7. Headquarters receives 2. The count is rejected with `count_superseded` and listed, so 2 units are available instead of 9.
- **Cause.** The predicted deletion changes nothing, so the count observes no `count_id`. At the commit the deletion finds the record, and leaves its id in the marker.
- **Why it is open.** No fix has been tried yet. A marker for every deletion, also of an absent record, would give the count that id.
- **Test.** `CountTest.ownDeletionOfAnAbsentRecordDoesNotSupersedeACount`, an expected failure.
