# A late round used the former definition of a redefined index

- **Found by** a review (by a model) of the recovery's code, and reproduced in the simulator.
- **Symptom.** Only a late site had seen the redefinition. Its call that read the new index was rejected.
- **Cause.** Only the first round [repeated redefinitions](bug-recovery-uses-former-index.md).
- **Fix.** Each round repeats them, unless the admin has registered the index since the restore, or an earlier round has registered a later definition. A recovery marks its own registrations, to tell them from the admin's.
- **Cost.** The index is rebuilt while the fleet runs, as if the admin had redefined it then.
- **Why the checks missed it.** The seeds change indexes only with an archive.
- **Test.** `RecoveryEnvironmentTest.lateRoundRepeatsTheRedefinitionOfAnIndex`.
