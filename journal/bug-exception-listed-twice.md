# One write was listed at two sites, and both retries committed

**Found by** an independent tester (a model) of the whole system under load: 93 double listings in 6 runs.

**How it showed.** A scanner sent one transfer of 5 units to two cut sites, and then to a connected one, where it was rejected. Both cut sites listed it, both supervisors retried it, and 10 units moved.

**Cause.** An exception was only a CSN in one list. A duplicate looked for an entry in the replica sets of its session's first verdicts, which do not include the sets of other duplicates. The guard of a retry was local to its list.

**Fix.** An exception has an id: a hash of its write's session, sequence, content and outcome (`ExceptionIndex`). A duplicate that is listed leaves a record under that id, so no other copy is. A successful retry leaves a permanent record under it, so a second one is rejected on whichever list, even after the first entry has expired.

The same mistake was in `sequence_reused` and `duplicate_unverifiable`: every copy was listed, even on one list, and each could be retried. They are now listed once in each replica set, since each of those sites acknowledged a write that did not run. One retry resolves all of them. So it does for the twins that release 0.2.0 stored.

A duplicate that was `deferred` is now listed if the verdict is a rejection, as a first copy is. Before, that depended on which copy arrived first.

**Cost.** One permanent record of about 100 bytes at the commit group for each listed duplicate. A write that is listed with its first verdict, as in a storm, costs nothing more.

**Why the checks missed it.** `VerdictAudit` asked only whether a write was listed, and no simulated supervisor retried.

**Tests.** `ExceptionIdentityTest.writeThatTwoSitesMispredictedIsListedOnceAndAfterEarlierEntries` and `retryResolvesEachEntryOfAWriteThatReusedASequence`.
