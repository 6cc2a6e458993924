# An import that an earlier release began started again

- **Found by** an independent tester (a model) of the upgrade.
- **Symptom.** Release 0.2.0 had imported 1,000 receipts of a file when it was stopped. After the upgrade, the same command booked them again, and exited with 0. One cell was `="00731"`.
- **Cause.** An import's sessions are named after a hash of its converted chunks, so that a changed file is a new import. The fixes for [misread cells](bug-import-misreads-cells.md) and [exports](bug-export-round-trip.md) changed the conversion of
  `="..."`, of an apostrophe that stands alone or before `{` or `[`, and of exports that are imported with `--key`. Every import of release 0.1.0 has other names too.
- **Fix.** Before an import's first write, `EarlierImports` reads the file as those releases did, computes their names, and refuses the import if such a session exists. On directories of both releases, it found each of five imports.
  It does not resume, since the rows that were sent and the rest would be read by different rules.
- **Rejected.** Refusing every such file in an upgraded fleet needs a new option, and refuses files that were never imported. The write log names the old sessions, but only for its retention, and 0.1.0 had none.
- **Cost.** A new import reads its file twice. A million rows took 16.3, 11.2 and 12.1 s, against 8.4, 8.3 and 9.2 s with release 0.3.0, alternating on an overloaded machine.
- **Why the checks missed it.** No test fixed the names of an import's sessions.
- **Tests.** `CommandLineTest.importOfAnEarlierReleaseRepeatsNoCall` and `EarlierImportsTest`.
