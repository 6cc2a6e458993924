# A call deleted one record, and stored the quantity of another

- **Found by** an independent tester (a model), in the [fix for rankings](bug-ranking-call-is-rejected.md), which caused it.
- **Symptom.** A procedure put the key and the quantity of its best record in two variables, and stored a count. After another site had added a better record, it deleted the predicted one, of 20 units, and stored the new one's 300. Release 0.7.0 rejected the call.
- **Cause.** The run pinned one variable, and the other selected from the true range. No serial execution has that result.
- **Fix.** `RangeUses` finds the variables through which all data of a range flows to the effects, the conditions and the result. Only those can be pinned. The size of a range's list, and a test for emptiness, do not count as its data.
- **Cost.** Any other such call is rejected with `choice_unavailable`, as in 0.7.0.
- **Tests.** `RangeReadLimitsTest.callThatSelectsInTwoVariablesDoesNotMixTwoRecords` and `countUnderTheSelectedKeyIsThatOfTheTrueRange`.
