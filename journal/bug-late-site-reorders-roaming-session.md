# A site that reports late reorders a session that roamed

This bug is open.

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** A session wrote at two replica sets, and one misses the recovery's wait. The later write runs first and may be rejected, which the report lists. The earlier one is listed as `late_write`. A site that was retired is late in this way in a second recovery from the same backup.
- **Cause.** The earlier write is only on unreachable disks.
- **Why it is open.** Within one replica set, [the set is held](bug-recovery-reorders-session.md). Holding across sets would let one roaming scanner and one cut site stop the verdicts of every site that it visited, for an unbounded time. The admin chooses between the two with `--wait-seconds`.
- **Test.** `RecoveryOrderTest.roamingSessionKeepsItsOrderAlthoughASiteIsLate`, which is expected to fail.
