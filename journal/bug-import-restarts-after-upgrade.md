# An import that an earlier release began can start again

This bug is open.

- **Found by** an independent tester (a model) of the upgrade.
- **Symptom.** Release 0.2.0 had imported 1,000 receipts of a file when it was stopped. After the upgrade, the same command booked them again, and exited with 0. One cell was `="00731"`.
- **Cause.** An import's sessions are named after a hash of its converted chunks, so that a changed file is a new import. The fixes for [misread cells](bug-import-misreads-cells.md) and [exports](bug-export-round-trip.md) changed the conversion of
  `="..."`, of an apostrophe that stands alone or before `{` or `[`, and of exports that are imported with `--key` or `--partition`. Other files resume. Every import of release 0.1.0 has other names too.
- **Why it is open.** Hashing the file's bytes does not find the old sessions, and nothing lists a principal's sessions. So only each earlier release's converter, with its bugs, can compute their names.
  Keeping those converters was not tried. The upgrade steps say to finish imports first.
- **Test.** `CommandLineTest.importOfAnEarlierReleaseRepeatsNoCall`, which is expected to fail.
