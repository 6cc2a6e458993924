# A recovery ran the wrong copy of a write whose entry had been interrupted

- **Found by** simulator seed 310000847, at 713e5b8c.
- **Symptom.** A committed count was rejected with `count_unobserved`.
- **Cause.** When a command's budget ends within an entry, the leader proposes the block again, and the executed writes return as duplicates. They were [marked as later copies](bug-recovery-runs-other-copy.md). With both copies marked, the earlier stamp ran.
- **Fix.** The interrupted command marks those writes as first copies, and a duplicate does not replace a mark.
- **Cost.** One more read for each duplicate.
- **Why the checks missed it.** It needs a tiny budget and two copies with different observations: 1 of 600 seeds with a restore.
- **Test.** `RecoveryRetentionTest.firstCopyRunsAgainAlthoughABudgetInterruptedItsEntry`.
