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

A look-up was first charged 2,048 steps, which a write's own bytes pay for. A split site's copies then still held a worker for a second. It is now charged 6,144.

The charge for records first applied to every write. Some ordinary warehouse writes then had an excess, so hints omitted them: a member executed 26,318 writes of `bench commit --workload warehouse --writes 100000`, in place of 21,826.
Each write now has 4,096 such steps free, and a member executed 22,592 (one run each). The table below precedes that change.

## Measurements

Two sites, five members and the witnesses shared 8 cores, with four such clusters on one machine of 32. A connected site wrote 20 times a second during the heal. bd5b4f44 and the fix alternated three times, and the final records were checked, except the costly calls'.
The host delayed the first pair most, and a limit of 115 s ended the backlogs that have only two figures.

| Backlog | Longest verdict before, s | After; the target is 0.5 | A member's CPU time a write before, µs | After |
| --- | --- | --- | --- | --- |
| 60,000 new writes of 2,000 sessions | 0.90, 0.20, 0.29 | 0.26, 0.28, 0.16 | 73-99 | 73-74 |
| Their duplicates | 2.32, 1.35 | 0.46, 0.18, 0.37 | 378-403 | 300-352 |
| The same, first committed session by session | 2.76, 2.83 | **0.62**, 0.47 | 546-681 | 496-517 |
| 30,000 sessions with a copy on each side of a split site | 1.97, 2.53, 1.80 | 0.36, 0.25, 0.27 | 230-371 | 158-174 |
| 1,500 writes of 1,024 records | 1.11, 0.81, 0.83 | **0.52**, 0.44, **0.58** | 11,000-15,800 | 8,900-10,200 |
| 40,000 `reserve_oldest_pallet` on 20,000 SKUs | 0.54, 0.24, 0.15 | 0.28, 0.20, 0.18 | 92-119 | 77-93 |
| 1,500 moves of 100 KB pallets into a shared partition | 1.12, 0.81 | 0.44, 0.35, 0.50 | 4,600-5,100 | 4,200-4,900 |
| 1,000 costly calls | 0.12, 0.11 | 0.11, 0.10, 0.11 | 15,000-15,700 | 13,600-14,900 |

**Still open.** A duplicate still takes four to seven times the CPU time of a new write, so such a heal is no faster than before. In a profile with a smaller charge, four fifths of the worker's samples were in the look-ups, and over half of those in RocksDB's seeks.
Each look-up opens two iterators, and small commands add their fixed costs. Answers that outlast a command would save most seeks for long sessions; that was not built. The two remaining misses were not profiled.

## Tests

`DuplicateBacklogTest` counts the seeks on the executor loop. `ChangeCursorTest` compares cursors with a sorted map, and counts the changes that they visit. `CostlyBacklogTest` has the charges.
Its `duplicatesDrainAboutAsFastAsNewWrites` is an expected failure: 4,000 duplicates take 860 ms of simulated time, and new writes 260 ms. That shows the costly lane's round trips, but neither the CPU time nor the two misses of 0.5 s, since execution takes no simulated time.
A third of the simulator's seeds send costly batches to three nodes each (`CostlyBatchSender`).

## Cost

Command version 5. A member keeps up to 16 MiB of resolved runs. Backlogs that consist of duplicates, range reads or large changes share the costly lane, which has one command in flight for the whole fleet.
