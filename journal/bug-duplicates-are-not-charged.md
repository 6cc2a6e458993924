# A backlog of duplicates stalled other sites' verdicts

- **Found by** an independent tester (a model), on real processes. An independent reviewer (a model) had found the cause by reading.
- **Symptom.** Clients resent a cut site's 200,000 writes at another site. When the first site returned, other sites waited up to 4.8 s for a verdict, and seven leaders were deposed. The stock was right.
- **Cause.** A duplicate looked up its first verdict on the executor loop. That opened a cursor, which passed all unflushed changes of the partition, and sought in the store. A range read opened such a cursor too.
  `StepBudget` counted only evaluator steps, so neither reached the costly lane. Nor did the reads and puts of a write of 1,024 records, or the bytes of a large one.

## Fix

1. A cursor finds its unflushed changes in sorted runs, which readers build when their scans have cost as much (`SortedChanges`). A partition without cursors pays nothing.
2. A command's worker prefetches the verdicts of its duplicates (`StoredRuns`). It resolves references in the order of the write log, and keeps the resolved runs for later blocks. The executor loop only checks the answers against the changes since.
3. From command version 5 on, the step budget also counts each seek, each access to a record, and the changed bytes. A block's size pays for some of them, so a few range reads among thousands of moves do not make a backlog costly.
   The leader then [splits the block](bug-costly-block-is-logged-repeatedly.md).

**Wrong guess.** The first two steps seemed enough. But commands are applied in order, so a live write also waits for the worker of the block before it. With those steps alone, on three cores, the longest verdict fell only from 4.4 to 3.0 s.

## Tests

`DuplicateBacklogTest` counts the seeks on the executor loop. `ChangeCursorTest` compares cursors with a sorted map, and counts the changes that they visit. `CostlyBacklogTest` has the charges.
A third of the simulator's seeds send costly batches to three nodes each (`CostlyBatchSender`).

## Cost

Command version 5. A member keeps up to 16 MiB of resolved runs. Backlogs that consist of duplicates, range reads or large changes share the costly lane, which has one command in flight for the whole fleet.
