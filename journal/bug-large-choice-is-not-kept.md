# A call that selects over 64 KiB of keys does not keep its choice

**Open.**

- **Found by** an independent reader (a model), who compared the manual's exceptions with `ChoiceIsKept`.
- **Symptom.** A cut site's call takes the first 200 records of a range, whose keys have 400 bytes each. Another site adds an earlier record. The call commits with that record, and without its last one. It is listed only if its result differs.
- **Cause.** A write stores the keys of its choice, and `RangeChoice.encode` stores none if they exceed 64 KiB. A write changes at most 1,024 records, so it takes keys of over 60 bytes.
- **Possible fix.** Store a hash of each key, as for guarded keys. That needs a new encoding of the choice in writes and in `observations`, and was not built. Rejecting such a call would break those that delete a whole range.
- **Test.** `RangeReadLimitsTest.callThatSelectsManyRecordsKeepsItsChoice` passes with 100 such keys, and is expected to fail with 200.
