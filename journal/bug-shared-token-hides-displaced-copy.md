# A shared token lets a read regress behind an unrunnable copy

**Open.** A regression of [the stamps in marks](bug-shared-token-reads-stale.md): release 0.4.0 answers `session_ahead`.

- **Found by** an independent tester (a model) of [the fix for fallbacks](bug-fallback-of-unrunnable-copy.md).
- **Symptom.** At a cut site, an isolated node that lacks a partition defers a write. A peer runs a resend, and a reader sees it there. Another principal sends the reader's token with an unrelated write to the first node.
  Once the nodes rejoin, the reader gets 404 with the latest token until the write commits.
- **Cause.** `ForeignMarks` adds the other principal's stamp to the read vector, which then covers the first copy. `DisplacedCopies` concludes that the client has already read a view without the write.
  From the code, a merge of two tokens and `SessionGuarantees.replaceByVector` widen the vector in the same way; neither case was run.
- **Not chosen.** Refusing every vector that covers the later copy refuses each reader's second read until the site is connected again.
- **Not tried.** Give the service the stamps apart from the read vector. A read that is forwarded to a peer carries only the token, so that changes the protocol between nodes.
- **Test.** `UnrunnableCopyTest.readerOfTheLaterCopyIsRefusedWithAnotherPrincipalsStamp`, expected to fail.
