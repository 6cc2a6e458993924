# A gap that looked exact lost the order between sites

**How it showed.** After a wrong `override-restart-rule`, two sites had each reserved what the other had received. All nodes waited for `confirm-gap`, which then ran one site's writes before the other's, and rejected a reservation that had committed.

**Cause.** The fleet was one merge only until the history was authorized. A history that looks exact is authorized from its start, so each forked node counted as late.

**Fix.** The fleet is also one merge while a node resubmits that was recorded as forked before the confirmation. That fact is in the replicated state, so a new leader continues the merge.

**Test.** `RestartRuleOverrideTest.sitesResubmitInTheirFormerOrder`.
