# A shared token was refused while the view suspended a write

A regression of [the stamps in marks](bug-shared-token-reads-stale.md): release 0.4.0 ignores the mark and serves the read.

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A site had a pending write that read a partition, and lost that subscription. Another principal that read with the token of a later tentative write got `session_ahead`. The writer was served.
- **Cause.** `MarkStamp.addTo` added the stamp as a read with `suspensionVersion` 0, so the token [might have read the suspended write](bug-read-regresses-after-unsubscribe.md).
- **Fix.** The stamp has the suspension version of a view that ran its write. The writer's next request updates a stamp from before the suspension.
- **Cost.** A few characters in such a stamp, after the fields that release 0.5.0 reads, so the token's version stays.
  A stamp from before the suspension, or of release 0.5.0, counts as a read from before it until the writer's next request, since its own write may be the suspended one.
- **Why the checks missed it.** No test combined a stamp with a suspension.
- **Tests.** `ReadTokenTest.stampOfAWriteAfterTheSuspensionIsCovered` and `stampOfAWriteBeforeTheSuspensionIsCoveredOnceItsWriterHasRead`.
