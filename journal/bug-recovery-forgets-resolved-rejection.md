# A recovery can commit a rejected write whose verdict and exception have both expired

This bug is open.

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** With a fork point older than 30 days, a write that was predicted to apply, was rejected, and whose exception was resolved, runs again. It is listed as unknown.
- **Cause.** No disk holds its rejection any longer.
- **Why it is open.** [The exception list](bug-recovery-commits-old-rejection.md) extended the period from 7 to 30 days. Beyond that, verdicts would have to be kept until a backup covers them, which is unbounded in a fleet that takes none. That was not tried.
- **Test.** `RecoveryRetentionTest.rejectionOutlivesItsResolvedException`, which is expected to fail.
