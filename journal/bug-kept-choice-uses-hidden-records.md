# A call that kept its choice committed values from a range without its other records

- **Found by** an independent tester (a model), after the [fix for counts](bug-kept-choice-stores-wrong-count.md).
- **Symptom.** A cut site's call deleted the last record of a range, and stored or returned the ids of the others, whether one was urgent, or a branch on their number. After headquarters had added a record, the call committed with `[]`, `false` and `"last"`. No state had those values, and the stored ones were not listed.
- **Cause.** The run with [hidden records](choices.md) counted unless something showed a dependence on them. Neither the comparison with the true run nor the analysis of counts saw a missing value, a boolean or a branch.
- **Fix.** That run now counts only if `RangeSelections` shows that it is right: every effect, condition and result uses each range read through one subscript, or tests it for emptiness. That replaces the analysis of counts. Other calls run on the true range with a pinned variable, which may now hold a list of selected records.
- **Not chosen: a stricter comparison of the two runs.** A flag that differs may be a field of the two selected records, or a test of the whole range. The values are the same in both cases.
- **Limit.** Two reads of one range with different arguments counted as two ranges, and a pinned list could have any length. [Both stored wrong values](bug-kept-choice-alters-other-reads.md).
- **Cost.** Write format 6. After a concurrent insertion, a call that ranks a range and also uses the other records, or the whole of a second range, is rejected with `choice_unavailable`. It needs `choose`.
- **Tests.** `RangeReadLimitsTest.keptChoiceStoresNoValueThatHiddenRecordsWouldChange` and `callThatRanksSeveralRecordsKeepsThemAndCountsTheTrueRange`.
