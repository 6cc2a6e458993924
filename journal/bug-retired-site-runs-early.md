# A second recovery ran a retired site's writes before all others

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** A reservation of a retired site ran before another site's receipt, and was rejected, although every node had reported.
- **Cause.** Retired nodes follow no history. Their verdicts stay in the old generation, which sorts first.
- **Fix.** A recovery stores the new CSN of each such write with the first active replica set, which reports it. The write is then postponed to that position, like any copy of an older generation, and so is an exception of its duplicates. There it precedes the copies of other sites, which seed 350000459 showed to run in its place.
- **Cost.** One record for each recovered write of a retired site, for `retention.acknowledged_verdict_millis`.
- **Why the checks missed it.** The equivalence seeds retired no site before two recoveries from the sites. They now do.
- **Test.** `RecoveryOrderTest.retiredSiteKeepsItsPositionThroughFurtherRestores` and `retiredSitesCopyRunsAgainAlthoughAnotherSiteHasANewerVerdict`.
