# The fleet's change feed skipped the changes inside a checkpoint

- **Found by** an independent tester (a model). No release had it.
- **Symptom.** A reader polled a member that returned from behind the retained log. It got an empty page from CSN 74 to 325, which lacked 250 records, in place of 410 `expired`.
- **Cause.** A member installs a full checkpoint, and resets its feed log afterwards. In between, `FleetChangeScan` saw the new state and the old end of the log, and took everything after that end for unflushed changes.
- **Fix.** At any other time the log ends at or after the store. A scan that sees the store ahead of the log is repeated.
- **Cost.** None.
- **Why the checks missed it.** Both steps are one task of the flush loop, and the simulator never runs another thread inside a task.
- **Test.** `FleetChangeScanTest`.
