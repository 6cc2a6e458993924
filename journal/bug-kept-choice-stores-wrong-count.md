# A call that kept its choice stored a count of 1 for three records

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Symptom.** A procedure ranked a range, and stored its size under `hold/ID`. After another site had added a better record, the call committed with the size of the predicted record alone.
- **Cause.** The run with [hidden records](choices.md) was compared with the true run only in keys that both wrote, and not in its result. A count that equalled a field of the selected record passed too.
- **Fix.** That run does not count if `RangeUses` finds that the size of a range's list can reach an effect or the result. The call then runs on the true range with a pinned variable.
- **Cost.** Write format 6. A call without such a variable is rejected, even if it counts another range than the one that it selects from.
- **Limit.** The analysis followed only values, and [has been replaced](bug-kept-choice-uses-hidden-records.md).
- **Tests.** `RangeReadLimitsTest.countUnderTheSelectedKeyIsThatOfTheTrueRange` and `countOfADerivedListIsThatOfTheTrueRange`.
