# A write whose observation failed had site scope

**Found by** an independent tester (a model) of the procedures.

**How it showed.** A custom procedure observed a price in a shared partition, which a cut site lacked. The call was predicted to fail with scope `site`. It committed once the price existed, and took the stock of a later, firm reservation.

**Cause.** Records that only an observation reads do not count for the scope, because the observation is stored. One that fails is not stored, and the commit group reads them again.

**Fix.** After a failed observation, all records and ranges that the write read count.

**Cost.** None.

**Why the checks missed it.** No observation of the freight pack can fail.

**Test.** `OwnedPartitionTest.failedObservationOfASharedRecordGivesFleetScope`.
