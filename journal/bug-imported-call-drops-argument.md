# An imported call lost the argument that named its partition

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `oxbow import bookings.jsonl --procedure book_dock --partition '{for_site}'` succeeded, but called the procedure without `for_site`. The same rows as CSV kept it.
- **Cause.** The reader of JSON Lines removed the fields of the templates, as it must for a record, also if they were parameters.
- **Fix.** It keeps those that the procedure declares, as the reader of CSV does.
- **Cost.** Such a file gives other calls than before. If an earlier release has sent any, the import is refused instead of repeating them.
- **Why the checks missed it.** Their calls had a fixed partition, or a column of its own.
- **Test.** `CommandLineTest.importedCallKeepsTheArgumentThatNamesItsPartition`.
