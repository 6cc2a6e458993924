# The export of a mistyped partition wrote an empty file

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `export` exited with 0 and 0 records, and replaced its output file.
- **Cause.** A commit node scans an unknown partition as an empty one. Only its change feed refuses it, and an export of one page never reads that.
- **Fix.** An empty export at a commit node asks the change feed before it writes anything.
- **Cost.** Two more requests for an empty export.
- **Why the checks missed it.** They exported only partitions with records.
- **Test.** `CommandLineTest.emptyExportNeedsAPartitionThatExists`.
