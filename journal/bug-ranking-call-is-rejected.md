# A call was rejected although its chosen record was free

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A procedure ranked the records of a range itself, and stored their count. After another site had added a record, the call got `choice_unavailable`.
- **Cause.** The choice could be kept only by [hiding the other records](choices.md), which falsifies the count.
- **Fix.** The run with hidden records shows which variables hold the selected record. The call runs on the true range with one of them pinned to that value, which is what `choose` does. The procedure must [use the range's records only through that variable](bug-pinned-variable-mixes-records.md).
- **Cost.** Write format 6, and up to four more executions of a call that was rejected before.
- **Limit.** A selection that no variable holds by itself [needs `choose`](limits.md).
- **Tests.** `RangeReadLimitsTest.callThatRanksRecordsAndStoresTheirCountKeepsItsChoice`.
