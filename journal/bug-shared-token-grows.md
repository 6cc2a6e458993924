# A token that many principals shared grew without a limit

- **Found by** an independent tester (a model) of [the stamps in marks](bug-shared-token-reads-stale.md).
- **Symptom.** 30 principals each wrote once with one token, and awaited no verdict. The token then had 30 marks. By the code, it is refused at 16,384 characters.
- **Cause.** A node replaces only the caller's own marks by a vector, and [must not learn](bug-forged-token-reveals-session.md) that another principal's mark has committed.
- **Fix.** A response with more than eight marks replaces other principals' oldest marks by their stamps. A read that has moved a stamp into the vectors leaves `MarkStamp.COVERED` on the mark.
- **The first fix was incomplete.** It acted only on a response that added a mark. Another tester's reader merged 400 writers' tokens into its own, and was refused at the 285th, sooner than in release 0.5.0, because of the `COVERED` stamps.
- **Cost.** Such a mark's owner then waits for the acknowledged copy, as the owner of a ninth session does. A mark without a stamp, from an earlier release, stays until its owner returns.
- **Why the checks missed it.** The tests of a shared token had two principals.
- **Test.** `ForeignMarksTest`.
