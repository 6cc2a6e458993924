# A field that an older node did not know cost a write

- **Found by** an independent tester (a model), in an upgrade from 0.6.0 with one excluded site.
- **Symptom.** The Java client dropped a queued scan, and reported a write that committed as refused, after 400 for `resend_age_ms`. The TypeScript client repeated such a write without end. So did both clients for `observations` with a choice, and no later scan was sent.
- **Cause.** Each client listed the fields that an older node may refuse. Any field that the list lacked counted as the write's own fault, and one on the list was retried in place.
- **Fix.** The list is inverted: only a refusal of a call field that all supported releases read alike can be final, so a future field is safe without an entry. An optional field is omitted until a node's validation scope changes. For any other field the client asks each node, and then blocks the write, so new writes go ahead. No refusal drops an acknowledged write, or a queued call of a procedure that a site of 0.6.0 lacks.
- **Cost.** One more round trip for each optional field at an older site.
- **Still open.** A write that was submitted in the same opening as a blocked one, before the refusal, waits with it: only a write of another server session can start a new chain, and a write's session is part of its id. Both commit once the blocked one has its verdict or the site is upgraded. Going ahead would [break the session's order](limits.md#no-fix-is-possible). An independent reader (a model) agrees. `NetworkScenarios.writeThatIsQueuedBehindAnUnsupportedOneGoesAhead` is expected to fail.
- **Tests.** `OlderNodeTest`, `older-node.test.ts` and `NetworkScenarios.writeThatAnOlderNodeCannotReadIsKeptAndBlocksNoNewOne`.
