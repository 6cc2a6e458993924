# A token that another principal had obtained gave a stale read

- **Found by** a review (by a model) of the promises: `SessionGuarantees` had been narrowed to "the latest token of its principal". A regression of [the fix for forged tokens](bug-forged-token-reveals-session.md).
- **Symptom.** One principal wrote at a cut site. Another sent that reply's token to a second site, and got 404 in place of `session_ahead`. A program may keep one token for all principals.
- **Cause.** A token names a tentative write only by its session, and a node must not look up another principal's session. So it ignored the write.
- **Fix.** The mark also has the stamp of the acknowledged copy (`MarkStamp`). For another principal's request the server adds it to the token's read vector, or its commit vector if the write was deferred.
  A vector names no session, and any client could already put one into a token. The write's own principal still waits by id, so a resend at another node serves it as before.
- **Cost.** About 36 characters in a token for each session with a pending write. No new format: an earlier release takes the stamp for a mark without writes, and its own tokens have none.
  If the only disk of that copy is lost, the other principal must drop its read guarantees, as after any read of a lost write.
- **Why the checks missed it.** A test asserted that the mark is ignored.
- **Tests.** `MarkStampTest` and `ClientSecurityTest.readsAtTheStampOfAnotherPrincipalsTentativeWrite`.
