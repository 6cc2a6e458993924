# A few dozen sessions stopped a client for good

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After opening 70 outboxes, or 70 concurrent submissions in TypeScript, every request was refused for more than 64 session tokens or for its header size. The outboxes saved those tokens, so a restart did not help.
- **Cause.** Each outbox, stream and concurrent response adds a token, and only a successful request merged them.
- **Fix.** A request whose tokens exceed 48 or 6 KiB first folds them with status requests, which a node serves in any state. It folds its own snapshot, so tokens that arrive meanwhile cannot starve it.
  A site node replaces the marks that its view holds by its vector in that response, or one mark for each session would outgrow the 16 KiB of a merged token. A verdict stream sends only the tokens that fit.
  The TypeScript client runs at most 32 requests of its sessions at a time, as the Java client does.
- **Second fix.** If a node lacked the writes of some hundred sessions, no merge succeeded, so the resends that would have ended that were not sent either. While the tokens exceed a header, acknowledged writes are now resent without them, in batches of their own. A write with `reject` or `writes_follow_reads` still needs them.
- **Cost.** One status request for each part, only above those limits. The prediction of such a resend may come from an older view.
- **What remains.** A node cannot shorten the marks of writes that it lacks. If the tokens name such writes of some hundred sessions, reads and new writes wait until a node has them or `dropReadGuarantees` is called. [limits.md](limits.md#no-fix-is-possible) has the reason.
- **Why the checks missed it.** Every test client had one or two sessions.
- **Test.** `TokenMergeTest` and `token-merge.test.ts`. For what remains, `LongSessionTokenTest` is expected to fail.
