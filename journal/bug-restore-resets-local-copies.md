# An exact restore made every local copy download all its records

- **Found by** a model that compared the manual with `ExactRestore`, which promises valid cursors. The manual had it as a caveat.
- **Symptom.** After an exact restore, each device fetched its whole copy again, of up to 256 MiB. No answer was wrong.
- **Cause.** A node accepted a copy's cursor only with its own history id, and each restore starts a new history.
- **Fix.** A node also accepts a cursor of an earlier history that leads to its own through exact restores, and gives it the new id. An override still resets the copy, since it [can reuse a few CSNs](bug-override-reuses-csns.md).
- **Cost.** None. The cursor's format is unchanged.
- **Test.** `ExactRestoreTest.localCopyFetchesOnlyItsChangesAfterARestore` failed before, at a site node and at a member. The simulator's `CopyAudit` compares copies with scans across restores.
