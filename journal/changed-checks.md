# Checks that release 0.3.0 relaxed

Most checks became stricter, as the files `bug-NAME.md` say. A model that had written none of the changes read each one, and accepted these, which demand less or wait for more.

| Check | Change | Reason |
| --- | --- | --- |
| `GoodsCheck.checkIdReuse` | For a write that was resent with its observations, `holding_changed` needs a second user of the id to have been issued, not to have run | A resend carries its first observation, so the holding that it saw can commit after it. Seeds 120201 and 130158 had such rejections, and both were right. |
| `ModelResult` | The reason `conflict_reported` may replace that of a conflict, if the history has a resend after a reported conflict | A copy that is sent after a reported conflict is bound without running. Torture sends no such copy, so it accepts the reason nowhere |
| `NetworkScenarios` | It no longer counts copies over real sockets | [The count depended on the machine's speed](bug-tests-depend-on-real-time.md). Both clients' unit tests count them, with a lower bound |
| The history checker | For torture's principal with a one-site token, it compares a withheld verdict without its result | Torture had no such principal before |
| `LongRebaseTest` | One set-up waits until the third node has published the commit | Otherwise that node can send the write as tentative, and the test's premise does not hold. No assertion changed |

## Gaps that remain

- After a recovery's wait is abandoned, the product says which writes are late. A session's late writes must keep their order only if no node's report arrived between them, since each report may hold an earlier one.
- A write that `authorize-history` gives up may still run if a node has a copy in its tail, and then needs no order. The first form of that check failed on seeds 225 and 237 for this reason. Seed 29 showed that a site which misses an authorization still reports to a recovery from the same backup, because nothing that it reaches knows of that authorization.
- After the loss of a site's disk, a scanner drops its read guarantees if a write that follows reads heads its outbox. `ViewOracle` then needs no predecessor for its pending writes (seed 6), and that run does not check the order of writes that follow reads.
- A node that loses power before it has noticed its peers' failure keeps its last committed writes alone. The seeds rarely meet that, and do not excuse it.
- The simulator has no HTTP layer, so `RestoreReader` applies `ForkCheck` itself.
- About one new seed in 300 failed while these fixes were made, so more seeds will probably find more bugs.
