# A write was told the verdict of another write with its id

- **Found by** a review, and then shown on real processes by an independent tester (a model).
- **Symptom.** Two clients used one session name at nodes that could not reach each other. The second looked its receipt up, and was told `committed`, with no stock.
- **Cause.** A look-up names an id, and nothing in it said which content the client meant. For the same reason, the first client was told `sequence_reused` at a site that had uploaded the second write.
- **Fix.** A token holds the content hashes of the client's last writes. Both node roles compare them in look-ups, lists and streams: another write's verdict becomes `sequence_reused`, and its prediction `deferred`. A site asks the commit group if its own rejection is not the client's.
- **Alternatives.** A record of the reuse at the site exists only once the second copy is uploaded, and cannot say which client is asking. A new token version would have made nodes of release 0.2.0 refuse every writer's token during an upgrade, so the hashes travel as marks that they ignore.
- **Still open.** A token has 20 hashes of a session and 40 in all, and none after a batch of more than eight sessions. A look-up of an earlier write, or one without the token, still gives the first write's verdict. Resending the write gives the right answer, and the write is listed. Exactness needs a token that grows with the pending writes. The client libraries never reuse an id.
- **Cost.** A token grows by up to about 160 characters for a session with unacknowledged writes, and 500 in all.
- **Why the checks missed it.** `GatewayClient` reused ids, but looked them up without the reply's token, and the ledger credited a verdict to whichever content it belonged to. It now checks that look-up.
- **Test.** `ReusedIdTest`. `writeBeyondTheTokensHashesIsNotToldTheOtherVerdict` is expected to fail.
