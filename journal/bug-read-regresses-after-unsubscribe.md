# Reads went backwards after a subscription was removed

- **Found by** an independent tester (a model) of the whole system under load.
- **Symptom.** A client read 5 units that a pending transfer had brought, then 404 about 100 times, then 5 again.
- **Cause.** Without its source partition the view defers the transfer, but the token's vector still counted as covered. Only a token's own marks were tested for deferral.
- **Fix.** The view records each write that it *suspends* although another view may have run it. If one was accepted before the subscription changed, the view covers no token with uncommitted reads, unless that token was read from a view that had already suspended it (`SessionToken.suspensionVersion`).
- **The same mistake elsewhere.** After a failover, a copy that was accepted as deferred can sort before one that ran, and replace it in the view. Such a view first refused a token that named the second copy and not the first. [Fallbacks](bug-awaiting-copy-hides-followed-write.md) and [promotions](bug-unrunnable-copy-hides-followed-write.md) have since replaced that.
- **Alternatives.** Refusing every token that names a suspended write would refuse each reader's second read until the site is connected again, since a token names the whole view. The token's CSN cannot tell the readers apart, because a write or a verdict advances it without a read.
- **Cost.** Earlier readers get `session_ahead` until those writes commit. Later readers' tokens have format version 2 meanwhile.
- **Why the checks missed it.** The history checker knows which writes a read includes only for records of one session, and no such record is written from a partition that is later removed.
- **Test.** `ReadTokenTest.viewThatNoLongerRunsAWriteDoesNotCoverItsReader`, `viewWithADeferredCopyStillShowsTheOtherCopy` and `readerThatNeverSawTheSuspendedWriteIsServed`.
