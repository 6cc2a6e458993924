# In Chromium, an erased local copy stays readable on the disk

This bug is open.

- **Found by** an independent tester (a model).
- **Symptom.** After `erase()` and an exit of the browser, a text search of the profile finds the records.
- **Cause.** Deleted rows stay in the LevelDB files that an origin's databases share.
- **Failed attempts.** Deleting the copy's database left the records in a table, also after the deletion of another database. A storage bucket for each copy did remove them, but the example page's copy then stopped following after a reload, in two of two runs. The cause is unknown. One untried guess is that the store must keep a reference to the bucket.
- **Test.** `ClientConformanceTest.browserCopyLeavesSpaceForTheOutboxAndIsErased` is expected to fail.
