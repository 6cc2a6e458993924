# A call that kept its choice overwrote another site's record

- **Found by** an independent tester (a model), in the [fix for computed keys](bug-inferred-choice-is-missed.md), which caused it.
- **Symptom.** A cut site appended `entry/3` after the last record of a range, and headquarters committed its own `entry/3`. The site's call replaced that record, and nothing was listed. Release 0.7.0 wrote `entry/4`.
- **Cause.** The computed key is the choice, so the call ran again without the new records. Nothing checked that the key was still free.
- **Fix.** A choice also stores which of the keys that it computed from a range had no record. A repeated run does not count if it changes such a key that has a record now, unless the run on the true range changes it too. This includes keys that name the selected record, such as `after/ID`.
- **Cost.** Write format 6, and a read of each such key at the prediction. The call is rejected with `choice_unavailable` and listed. To take the next number at the commit, as in 0.7.0, it needs `reselect`.
- **Test.** `RangeReadLimitsTest.keptChoiceOverwritesNoRecordThatWasCreatedAfterThePrediction`.
