# A token that another principal had sent refused its writer's reads

Regressions of [the stamps in marks](bug-shared-token-reads-stale.md), in no release.

- **Found by** two independent testers (models) of that fix.
- **Symptom.** After another principal had sent the token with any request, the writer got `session_ahead` while the write's first node was down, even once a resend had committed.
  At a cut site both got it for a deferred write that had since run. After a second resend, the other principal's read could omit a write that had run as a fallback.
- **Cause.** Every response moved the stamp into a vector, which no verdict ends. A deferred stamp stayed deferred. The stamp of a waiting first copy counted as run if a fallback had.
- **Fix.** `ForeignMarks` returns the stamp on its mark, unless the response is a served read or has added to a vector. The writer's next response updates a deferred stamp once the write has run, and a merge prefers that stamp.
  A stamp is deferred whenever its own copy has not run.
- **Cost.** If the writer sends nothing after a deferred write has run, the other principal waits for its commit.
- **Why the checks missed it.** No test gave the token back to the writer, and the simulator's clients bypass `ForeignMarks`.
- **Tests.** `ClientSecurityTest.keepsAnotherPrincipalsStampsOutOfTheVectorsUnlessItServesARead`; `MarkStampTest.writersReadUpdatesTheStampOfADeferredWriteThatHasRun` and `stampOfAWaitingCopyIsDeferredAlthoughAFallbackHasRun`.
