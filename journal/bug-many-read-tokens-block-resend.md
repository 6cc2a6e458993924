# A resend with 64 read tokens of other sites was always refused

- **Found by** a review (by a model), and shown in the simulator.
- **Symptom.** A write with `writes_follow_reads` and 70 tokens in `read_token`, all of another site's writes that had committed, got `session_ahead` again on its resend.
- **Cause.** One request asks the commit group about 64 tokens, counting the request's own. Each resend chose the same 64, although the node had their answers.
- **Fix.** Only tokens without a cached answer count, so each resend asks about further ones. The cache holds 1,024 answers.
- **Cost.** None.
- **Why the checks missed it.** Every test had one read token.
- **Test.** `ResentWriteTest.resendsResolveMoreReadTokensThanOneRequestAsksAbout`.
