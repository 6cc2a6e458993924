# A call is rejected although its chosen record is free

This bug is open. No fix has been tried.

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A procedure ranks the records of a range itself, and stores their count. After another site adds a record, the call gets `choice_unavailable`.
- **Cause.** The choice can be kept only by [hiding the other records](choices.md), which would falsify the count.
- **The fix that it needs.** The engine cannot separate the ranking from the count. A procedure with `choose` does that itself.
- **Test.** `RangeReadLimitsTest.callThatRanksRecordsAndStoresTheirCountKeepsItsChoice` is an expected failure.
