# `revoke --since` rejects an earlier write that is resent at another site

This bug is open.

- **Found by** an independent tester (a model) of fleet changes and access.
- **Symptom.** A cut site acknowledged a write before the time. The scanner resent it at another site after the time, and that site connected first. The write is rejected with `forbidden`, and listed at the second site, whose supervisor can retry it.
- **Cause.** The verdict is that of the first copy to arrive, and `CutoffRule` sees only that copy's accept time.
- **Why no fix exists for a plain resend.** In a second run, the thief makes up the same write at the second site. The commit group receives the same messages in both until the first site returns, so it would have to withhold the verdict, and all later ones of that site, until every cut site is back.
- **Not tried.** A resend could carry its first accept time with its `observations`. The thief writes that field too, so it would have to be signed by the first node and checked at a cut site, with keys that outlive a certificate's rotation. That is a new protocol, and does not help a client that omits the field.
- **Why the checks missed it.** No seed revokes with `since`.
- **Test.** `RevocationTimeTest.writeFromBeforeTheTimeCommitsAlthoughItWasResentAtAnotherSite`, which is expected to fail.
