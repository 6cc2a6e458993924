# A shared token is refused while the view suspends a write

**Open.** A regression of [the stamps in marks](bug-shared-token-reads-stale.md): release 0.4.0 ignores the mark and serves the read.

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A site has a pending write that reads a partition, and loses that subscription. Another principal that reads with the token of a later tentative write gets `session_ahead`, by the code until the suspended write or the token's commits. The writer is served.
- **Cause.** `MarkStamp.addTo` adds the stamp as a read with `suspensionVersion` 0, so the token [may have read the suspended write](bug-read-regresses-after-unsubscribe.md). [A wrong answer](bug-shared-token-hides-displaced-copy.md) has the same root: a stamp counts as a read.
- **Not tried.** Record the view's suspension version in the stamp, which changes the token's format. The token's own version does not show whether the stamp's write was suspended.
- **Test.** `ReadTokenTest.stampOfAWriteAfterTheSuspensionIsCovered`, expected to fail.
