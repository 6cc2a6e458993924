# Checking that old recoveries still replay

## The problem

Archives of releases up to 0.6.0 hold the commands of their recoveries from the sites, and must keep their effects. Once that recovery is deleted, no test can produce such a command.
A replay compares verdicts, but not the records that a recovery wrote, such as `_recovery` and the sets' exceptions.

## The method

Release 0.6.0's own recovery tests, and seven seeds of its equivalence scenario, ran with an archive from CSN 0. After each, 0.6.0 replayed the archive onto an empty store, and saved a digest of every partition.
That gave 260 fixtures. Other tests gave none, mostly because they destroyed the group before its archive had reached the backup.

All 260 replay to the same digests through `LegacyRecovery`. Together they reach 1,174 JaCoCo probes in the recovery's classes. A greedy selection of 16, with 800 kB, reaches 1,141, and is in `testing/simulator/src/test/recoveries/`.
The seeds' archives would add about 18 probes, for 0.8 to 1.1 MB each.

| Planted fault in `LegacyRecovery` | Fixtures that fail, of 16 |
| --- | --- |
| An undone write runs | 5 |
| A held write runs | 3 |
| A step continues after a write that is postponed again | 0, and none of the 260 |

The expected digests are those of 0.6.0's replay, not of its running members. After an undo the two differed in `_recovery`, by one record in the four cases that were examined, because an undo stages its writes outside the archive.
