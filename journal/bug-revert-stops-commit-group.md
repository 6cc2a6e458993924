# A revert in a partition of no site stopped every member

An independent tester (a model) retired a dead site for which a revert was waiting. All five members then stopped with a `NullPointerException`, and again at each start, since the command was committed.

`Compensation` runs the record rules under a nested `put_records` that had no arguments. The check for unknown partitions, which was written at the same time, decodes those arguments whenever no site has the partition.
The nested write now has valid ones, and may use any partition, since it only restores records that were there.

`RevertTest.receiptIsRevertedInAPartitionOfNoSite` checks it.
