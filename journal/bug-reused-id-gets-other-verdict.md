# A write was told the verdict of another write with its id

- **Found by** a review, and then shown on real processes by an independent tester (a model).
- **Symptom.** Two clients used one session name at nodes that could not reach each other. The second looked its receipt up, and was told `committed`, with no stock.
- **Cause.** A look-up names an id, and nothing in it said which content the client meant. For the same reason, the first client was told `sequence_reused` at a site that had uploaded the second write.
- **Fix.** A token holds the content hashes of the client's last writes. Both node roles compare them in look-ups, lists and streams: another write's verdict becomes `sequence_reused`, and its prediction `deferred`. A site asks the commit group if its own rejection is not the client's.
- **Alternatives.** A record of the reuse at the site exists only once the second copy is uploaded, and cannot say which client is asking. A new token version would have made nodes of release 0.2.0 refuse every writer's token during an upgrade, so the hashes travel as marks that they ignore.
- **Second fix.** Release 0.3.0 kept only the last 20 hashes, so a reset device with a longer backlog was told the other verdicts for its first writes. A token now also keeps the first unacknowledged write's hash, until the acknowledgements reach the last 20.
  If any of its hashes shows that another client uses the session, a verdict between them is refused with `sequence_reused`, and the client resends that write to get its own.
- **Third fix.** If the other client owned only ids whose hashes the token omits, a look-up still gave its verdict. Every acknowledgement and verdict now has `content_hash`, and a look-up takes it as a parameter.
  The client then supplies the bits that a token cannot hold, for any backlog and at any node. In a list or a stream it compares the hashes itself. The client libraries never reuse an id, so they need neither.
- **Why the token alone cannot do it.** Without a token, both clients send the same request and need different answers. With one, let a client have n writes at a cut node, and let a reachable node have verdicts for all those ids but the last.
  Each may be of the client's own copy or of another write, so the right answers are n arbitrary bits, which only the token can supply. Two cases therefore share a token of fewer bits, and the node must answer one wrongly or refuse both.
  A digest of the whole range would make it refuse, but then also for every client with its own session that has roamed with a backlog, which breaks the promise that a verdict can be fetched.
- **Cost.** A token grows by up to about 170 characters for a session with unacknowledged writes, and 500 in all.
- **Why the checks missed it.** `GatewayClient` reused ids, but looked them up without the reply's token, and the ledger credited a verdict to whichever content it belonged to. It now checks that look-up.
- **Test.** `ReusedIdTest`. `lookUpWithTheContentHashIsNotToldTheOtherVerdict` replaced the expected failure, whose look-up had no hash.
