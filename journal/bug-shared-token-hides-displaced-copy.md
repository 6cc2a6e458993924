# A shared or merged token let a read regress behind an unrunnable copy

For a shared token it was a regression of [the stamps in marks](bug-shared-token-reads-stale.md).

- **Found by** an independent tester (a model) of [the fix for fallbacks](bug-fallback-of-unrunnable-copy.md).
- **Symptom.** At a cut site, an isolated node that lacked a partition deferred a write. A peer ran a resend, and a reader saw it there. Another principal sent the reader's token with an unrelated write to the first node.
  Once the nodes had rejoined, the reader got 404 with the latest token until the write committed. One principal got the same result after a merge of two reads' tokens, or after writes in nine sessions.
- **Cause.** `DisplacedCopies` served a token whose read vector covered the first copy, taking that for a read of a view without the write. A stamp, a merge and `SessionGuarantees.replaceByVector` all widen the vector without such a read.
- **Fix.** The view [runs the write](bug-unrunnable-copy-hides-followed-write.md), so it need not tell its readers apart.
- **Not chosen.** Refusing every vector that covers the later copy refuses each reader's second read until the site is connected again. Passing the stamps apart from the read vector leaves the other two cases.
- **Cost.** That of the linked fix.
- **Why the checks missed it.** The tests of an unrunnable copy had one reader, with one token.
- **Tests.** `UnrunnableCopyTest`: `readerOfTheLaterCopyKeepsItWithAnotherPrincipalsStamp`, `mergedTokenKeepsTheWriteThatOneOfItsReadsShowed` and `tokenOfNineSessionsKeepsTheWriteThatItsReadShowed`.
