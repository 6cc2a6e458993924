# After a device had slept for a week, its write showed twice

- **Found by** the author of [the clock's fix](bug-clock-correction-ages-write.md), which caused it, and shown on real processes by an independent tester (a model). No release has it.
- **Symptom.** A receipt of 5 units committed, and its reply was lost. The device's wall clock, but not its monotonic one, then advanced by 8 days. After the resend, another cut site [showed 10 units](bug-roaming-write-shown-twice.md), with both clients.
- **Cause.** An unanswered write and a signed batch took their age from the monotonic clock alone, which stops while a device sleeps.
- **Fix.** Both take the larger of the two clocks' ages. Neither a browser nor portable Java can tell a sleep from a correction, and too large an age gives no wrong answer.
- **Cost.** A correction of over a week needs no restart to [defer a write without a known predecessor](bug-resend-age-rejects-count.md), if an attempt was unanswered or the write was signed. A site of release 0.7.0 defers it with any predecessor, as it does for that release's clients.
- **Tests.** `QueuedWriteTest.ageOfAnUnansweredWriteIncludesDeviceSleep`, `SignedDeliveryTest.batchAgeIsTheLargerOfWallClockAndMonotonicTime`, `stored-tokens.test.ts` and `local-copy.test.ts`.
