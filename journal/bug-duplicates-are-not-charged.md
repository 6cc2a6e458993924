# A backlog of duplicates stalls other sites' verdicts

**Open.** Found by an independent tester (a model), on real processes.

- **Symptom.** Clients resent a cut site's 200,000 writes at another site. When the first site returned, other sites waited up to 4.8 s for a verdict, and seven leaders were deposed. The stock was right.
- **Cause.** A duplicate looks up its first verdict on the executor loop (`StoredRuns`). Unless its neighbour is in the same run, that opens a cursor, which passes all unflushed changes of the partition (`OverlayView`). It costs nine times a new write, and `StepBudget` is charged nothing. A range read opens such a cursor too, for a fixed 512 steps.
- **Why it is open.** A charge alone would interrupt the block, which is then [logged again](bug-costly-block-is-logged-repeatedly.md). The look-ups should move to the stage that prepares a command.
- **Test.** `DuplicateBacklogTest` is expected to fail. It counts the duplicates of one command, so a fix that moves the look-ups must count those that remain on the loop.
