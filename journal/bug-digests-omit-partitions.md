# The digests left out partitions

**How it showed.** A group with 501,600,000 records and no registered site compared 48 records at a time, at the shortest `digest.interval_millis`.

**Cause.** A member compared only `_system`, `_sessions`, headquarters' own set and the partitions that a site subscribes to. A diverged record was never found in a retired site's partition, one that sites only write, one of no site, or in `_schedule` and the other internal ones.

**Fix.** It also compares every partition that its `PartitionDirectory` lists.

**Test.** `RepairTest.findsADivergedRecordInAPartitionThatNoSiteHolds`.
