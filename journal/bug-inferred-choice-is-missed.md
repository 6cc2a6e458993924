# A call committed with another record than its site had selected

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A procedure took the first record of a range, and wrote a key that it computed from a number in that record. If the record was gone at the commit, the call took the next one.
- **Cause.** The choice is [inferred from the effects](choices.md), and nothing in them named the record.
- **Fix.** When a program is linked, `RangeTaint` finds the written keys that can contain data of a range's records. If no effect names a record, the choice is the returned records together with those keys. A later execution must have the same records, or compute no other key.
- **Rejected.** Counting every changed key would reject a call that only tests whether a range is empty. Tracking values at run time would slow every execution.
- **Cost.** Write format 6. Such a call stores the keys that its ranges returned.
- **Limit.** The analysis follows values, not branches or records that the call itself has written. A call that reads its whole range and keeps one predicted key counts as an aggregation, and may add keys.
- **Tests.** `RangeReadLimitsTest.callWhoseEffectsNameNoRecordKeepsItsChoice` and `computedKeyKeepsItsChoiceOnlyIfItComesFromSelectedRecords`.
