# A node failure within an exception's retry left it open and locked

**Found by** an independent tester (a model) of the dashboard, in Chromium.

**How it showed.** A site node was killed 55 to 75 ms after a click on Retry. In 5 of 29 kills the exception stayed open and locked. In four of them the stock had moved, while the card said that nothing had changed. After `end_exception_retry`, as the manual advised, a second Retry moved it again.

**Cause.** A retry was four writes: check and lock, the call, the resolution, unlock. Acceptance yields the loop between writes, so they can be in different log entries, and a crash keeps any prefix.

**Fix.** A retry is one ordinary call with an `ExceptionRetry` in its context (write version 3). The executor checks the exception, runs the procedure and adds the resolution to its effects.

A built-in procedure with a nested call, like `override_owner`, was the first idea. A nested call has no stored observations and runs the latest version at each execution, and the write log would show another procedure name to its consumers. A context field keeps all three as they were.

Retries that release 0.2.0 began are completed in two ways (`LockedRetry`):

- A call that is still pending, perhaps on a dead node's disk or at a cut site, checks and resolves the exception itself when a command of version 3 runs it. Its lock then protects nothing, and can go at any time.
- For a call that committed earlier, the leader's retention sweep finds the retry's session, resolves the exception if sequence 2 committed, and removes the lock. It searches sessions and not locks, because a lock names no principal, and may have been removed by hand. `end_exception_retry` no longer removes such a lock.

Commands of version 2 must read and write what they did. `CommandWriteRunner.holdsPartition` hides the partition `_exceptions` from them, and every new rule for old writes depends on that partition.

**Cost.** One permanent record at the commit group for each successful retry; a retry has three fewer writes. The sweep visits one replica set a second, so with 300 sites a stranded lock can last five minutes or more after the upgrade. Its exception cannot be retried until then.

**Why the checks missed it.** The simulator's supervisor never retried, and the server's test asserted the four writes.

**Tests.** `ExceptionApiTest.retryIsGuardedAndCannotItselfBeRetried`, `ExceptionIdentityTest` (`retriesAtTwoNodesTakeEffectOnce`, `strandedLockEndsWithTheOutcomeOfItsCall`), and `LockedRetryTest`.
