# A few dozen sessions stopped a client for good

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After opening 70 outboxes, or 70 concurrent submissions in TypeScript, every request was refused for more than 64 session tokens or for its header size. The outboxes saved those tokens, so a restart did not help.
- **Cause.** Each outbox, stream and concurrent response adds a token, and only a successful request merged them.
- **Fix.** A request whose tokens exceed 48 or 6 KiB first folds them with status requests, which a node serves in any state. It folds its own snapshot, so tokens that arrive meanwhile cannot starve it.
  A site node replaces the marks that its view holds by its vector in that response, or one mark for each session would outgrow the 16 KiB of a merged token. A verdict stream sends only the tokens that fit.
  The TypeScript client runs at most 32 requests of its sessions at a time, as the Java client does.
- **Second fix.** If a node lacked the writes of some hundred sessions, no merge succeeded, so the resends that would have ended that were not sent either. While the tokens exceed a header, acknowledged writes are now resent without them, in batches of their own. A write with `reject` or `writes_follow_reads` still needs them.
- **Third fix.** Reads and new writes still failed at such a node. Its refusal of the merge was a 400, so the clients did not even ask a node that had the writes. It was thought that a node has no shorter name for a write that it lacks, but each mark carries the stamp of its acknowledged copy.
  A node now replaces all but the last eight marks of a merged token above 6 KiB by those stamps, as it does with other principals' marks. A read then gets `session_ahead` and fails over, and a write is accepted. This needs no change of a client.
  A first version did so only above 16 KiB, and the conformance case hung on a write. Node.js refuses a response with 16 KiB of headers.
- **Cost.** One status request for each part, only above those limits. The prediction of a tokenless resend may come from an older view.
  A resend does not cover a stamp. If a new write is acknowledged while the node lacks the writes of more than about 50 sessions, that client's reads wait for the first copies or for `dropReadGuarantees`. Before, such a write waited for the resends. A client that wrote more than eight sessions itself already had this wait.
- **Still open.** That wait was recorded as a limit, since a header is bounded. An independent reader (a model) disagrees: the bound applies to one request, and a client library has a disk. It could keep each session's own token until its writes have verdicts, and fold those tokens again at the node that has the resends. That was not built.
  `TokenScenarios.resendsOfAllOutboxesEndAReadsWait` passes with 2 outboxes, and is expected to fail with 12.
- **Why the checks missed it.** Every test client had one or two sessions.
- **Test.** `TokenMergeTest`, `token-merge.test.ts`, `ClientSecurityTest.mergesTheTokensOfAThousandPendingSessionsIntoOneThatCoversThem` and `TokenScenarios.nodeThatLacksTheWritesOfManyOutboxesPassesAReadOnAndTakesAWrite`.
