# An export with the field key could not be imported

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `import` refused the file of `export --fields key`, or `--fields v,V`, because a column appeared twice.
- **Cause.** It compared the normalized names of all columns, although an export's names are exact and its own columns have fixed positions.
- **Fix.** In an export, the first `partition` and `key` and the last `exported_version` are its own, and the other names are compared exactly.
- **Cost.** None.
- **Why the checks missed it.** The round-trip test's field names were distinct after normalization.
- **Test.** `ExportRoundTripTest.fieldsMayHaveTheNamesOfOtherColumns`.
