# A call commits with another record than its site selected

This bug is open. No fix has been tried.

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A procedure takes the first record of a range, and writes a key that it computes from a number in that record. If the record is gone at the commit, the call takes the next one.
- **Cause.** The choice is [inferred from the effects](choices.md), and nothing in them names the record.
- **The fix that it needs.** Values would have to carry their origin through the evaluator. Until then, `choose` states the choice exactly.
- **Test.** `RangeReadLimitsTest.callWhoseEffectsNameNoRecordKeepsItsChoice` is an expected failure.
