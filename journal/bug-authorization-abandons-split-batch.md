# A recovery lost the kept part of a batch that an `authorize-history` had split

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-kept-writes.md), and reproduced in the simulator.
- **Symptom.** The fork point of a restore without a recovery lies between two writes of one batch. The first is kept, and its verdict expires. A second restore starts from before it. Its recovery omitted the write, and no list had it.
- **Cause.** The fork vector counts whole entries, and covers only those that had run to their end. A node abandoned the rest.
- **Fix.** The executed writes of an interrupted entry already have marks (`replication.LaterCopies`). A restore now stores the hashes of each set's last 1,024, and a node keeps them in its file `known-restores`. A count of the executed writes would not do: a second interruption can end among the duplicates of the first. For a restore that 0.4.0 made, an origin's first abandoned entry is judged [like one of an earlier release](bug-earlier-release-abandons-kept-writes.md), apart from its last write.
- **Cost.** One record of up to 8 KiB for each replica set and restore. Commands of 0.2.0 and 0.1.0 left no marks, so a restore adds them to the batch at its `--to-csn`. [One that a budget had interrupted](bug-interrupted-batch-of-old-backup.md) needed a later fix.
- **Why the checks missed it.** No seed restores to a CSN inside a batch and then authorizes.
- **Test.** `RecoveryRetentionTest.expiredWriteOfABatchThatAnAuthorizationKeptIsRecovered`, `onlyTheKeptPartOfASplitBatchIsRecovered` and `splitBatchOfAnEarlierReleaseIsRecoveredAndListed`; `CommandVersionTest.restoreInsideAnEntryMarksItsKeptWrites`.
