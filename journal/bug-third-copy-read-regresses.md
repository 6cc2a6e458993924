# A read regressed when an unrunnable copy displaced two others

Release 0.4.0 has this bug too.

- **Found by** an independent tester (a model) of [the fix for fallbacks](bug-fallback-of-unrunnable-copy.md).
- **Symptom.** The three nodes of a cut site were apart, and each accepted one write. The first lacked a partition, so no view runs its copy.
  A reader saw the write at the third node. Once the second copy and then the first had arrived there, it got 404 with its latest token until the write committed.
- **Cause.** `DisplacedCopies` paired an arriving copy only with the view's current one. The reader's vector covered neither.
- **Fix.** If the displaced copy had other copies, the view refuses each vector that reaches that copy's timestamp at any origin and does not cover the first copy.
- **Replaced.** [The first copy now runs](bug-unrunnable-copy-hides-followed-write.md), so the reader is served.
- **Cost.** Some earlier readers that saw no copy also get `session_ahead` until the write commits. New readers are served.
- **Why the checks missed it.** The tests of an unrunnable copy had one resend.
- **Test.** `UnrunnableCopyTest.readerOfAThirdCopyKeepsTheWrite`.
