# The expiry of large exceptions exhausts every member's heap

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 2,000 resolved exceptions with 1 MiB of arguments each became due together, and all five members ended with `OutOfMemoryError`, in one run again after their restart.
- **Cause.** The leader's step counted only the resolutions' bytes. Each member then read all of the step's exceptions into the command's working set, and kept them until its end.
- **Fix.** A step ends at 4 MiB of exceptions. A member drops each exception as soon as it has read it (`WorkingSet.readTransiently`), so a command that release 0.7.0 has logged replays within the heap too, with the same effects.
- **Elsewhere.** An index step ends at 16 MiB of reads, and one call that resolves exceptions at 8 MiB. The expiry of verdicts reads only session records.
- **Test.** `RetentionTest.largeExceptionsExpireInSeveralCommands` and `ExpiryMemoryTest`.
- **Cost.** The leader reads each expiring exception once more, and a member reads it in each pass.
