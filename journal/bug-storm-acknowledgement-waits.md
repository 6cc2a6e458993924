# The 300-site storm had waits of over 15 s for an acknowledgement

- **Found by** the history checker, in [run 17](fleet.md#the-storms-of-release-020): 392 violations of `AlwaysWritable`.
- **Cause.** Probably the load drivers, which had 3 cores and lagged by up to 10 s. Each driver's waits ended when its own lag did, and one driver's share had none with 8 cores.
- **Attempt to reproduce it.** A storm of 17 sites keeps about 24 of 32 cores busy while it heals, so it is close to the largest that one machine carries with processors to spare. Its longest wait was 0.3 s in [six runs](fix-costs.md) during the work on release 0.3.0.
- **Fix.** None. That does not show that 300 sites have no such wait: the full-size run has not been repeated, and is not a pass.
- **Test.** Every storm and torture run fails on such a wait. `HistoryCheckerTest.detectsStallUnlessOutageExplainsIt` shows that the check can fail.
