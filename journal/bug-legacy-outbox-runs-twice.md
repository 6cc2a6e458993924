# The first writes of a 0.1.0 outbox ran twice under another principal

- **Found by** a review of the upgrade from 0.1.0, on real processes with both clients ([fix-audit.md](fix-audit.md)).
- **Symptom.** A client was killed after its first write. Another principal opened the outbox with the new release, and the write committed again.
- **Cause.** Such an outbox shows its principal only in a saved session token. Without one, its writes went to whoever opened it, which gave them new ids.
- **No client can decide this alone.** A write that another principal delivered to a site that is now cut off leaves the same file, and the same reachable nodes, as a write of the opener that was never sent. The first must not be sent, and the second must.
- **Fix.** Such an outbox does not open, and stays unchanged, until the application names the principal (`setLegacyOutboxPrincipal`, `legacyOutboxPrincipal`). An outbox with a token or without pending writes opens as before.
- **Cost.** An application whose devices may have an outbox that never saved an acknowledgement must pass that option.
- **Why the checks missed it.** The fixtures have a token.
- **Test.** `OutboxTest.outboxOfFirstReleaseWithoutATokenOpensOnlyForANamedPrincipal`, and its twin in `write-identity.test.ts`.
