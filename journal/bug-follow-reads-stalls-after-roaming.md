# After roaming, a write that follows reads stopped its outbox

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** A scanner read a tentative write at one site, and moved to another. There, its `writes_follow_reads` write got `session_ahead` on every attempt, although everything had committed. All later writes waited, until the application read a record.
- **Cause.** A site cannot see that another replica set's vector has committed. Reads asked the commit group, and writes did not.
- **Fix.** Such a write asks in the same way, for the request's token and for each `read_token` (`FollowedReads`). Its reply has the resolved token, so the next write does not ask again.
- **Cost.** At a connected site, the write waits as long as a read before it is refused.
- **Why the checks missed it.** No simulated scanner sets `writes_follow_reads`, and its directed tests stayed at one site.
- **Test.** The two tests of `ResentWriteTest` with reads of another site.
