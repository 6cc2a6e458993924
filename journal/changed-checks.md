# Checks that release 0.3.0 relaxed

Most checks became stricter, as the files `bug-NAME.md` say. A model that had written none of the changes read each one, and accepted these, which demand less or wait for more.

| Check | Change | Reason |
| --- | --- | --- |
| `GoodsCheck.checkIdReuse` | For a write that was sent more than once, `holding_changed` needs a second user of the id to have been issued, not to have run | A resend carries its first observation, so the holding that it saw can commit after it. Seeds 120201 and 130158 had such rejections, and both were right. Only resends with observations need this |
| `ModelResult` | It accepts the reason `conflict_reported` for any conflict | A copy that is sent after a reported conflict is bound without running. The simulator checks that there was such a resend; torture does not |
| `NetworkScenarios` | It no longer counts copies over real sockets | [The count depended on the machine's speed](bug-tests-depend-on-real-time.md). Both clients' unit tests count them, with a lower bound |
| The history checker | For torture's principal with a one-site token, it compares a withheld verdict without its result | Torture had no such principal before |
| `LongRebaseTest` | One set-up waits until the third node has published the commit | Otherwise that node can send the write as tentative, and the test's premise does not hold. No assertion changed |

## Gaps that remain

- A session's late writes are not ordered among themselves after a recovery's wait is abandoned, and the product then says which are late.
- No seed reads during a recovery, lets verdicts expire before one, uses `authorize-history`, removes a site node, or has a client library set `writes_follow_reads`.
- About one new seed in 300 failed while these fixes were made, so more seeds will probably find more bugs.
