# A prefetched absence made the members diverge

- **Found by** `oxbow torture --sites 3 --restores 10 --seed 137310318117537`, on twelve cores of its own. The [prefetch of verdicts](bug-duplicates-are-not-charged.md) had caused it, so no release has it.
- **Symptom.** After the tenth restore, the digests of `_set.site-001` differed among all five members. Three members and two site nodes stopped as damaged, and the group lost its quorum.
  The stores differed in up to 22 marks of later copies, and in the verdict runs of roaming sessions. Other partitions were not compared.
- **Cause.** A worker prefetched that a session had no run from some sequence on. An earlier command then wrote a run at a low sequence. The final pass first looked up a higher one, checked only the changes from there on, and kept the whole absence as its current answer.
  The low sequence then seemed to have no run, so the member stored it again. A member whose prefetch came after the earlier command did not.
- **Fix.** The kept answer starts at the sequence that was checked (`StoredRuns.findPrefetchedAnswer`).
- **Test.** `PrefetchedVerdictsTest.aLookUpBelowAnEarlierOneFindsARunThatWasWrittenAfterThePrefetch` fails without the fix. Its order of look-ups was inferred from the versions of the differing runs. With the fix, the `torture` run made its ten restores on 32 idle cores, and no node diverged.
- **Cost.** One more check of the changes for each look-up that goes backwards.
