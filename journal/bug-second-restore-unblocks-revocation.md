# After a second restore, a lost revocation did not block the confirmation

- **Found by** an independent tester (a model), on real processes, before any release had the key directory's record of revocations.
- **Symptom.** A gap lost a revocation that no site had seen. Before the confirmation, the group was restored again from its own scheduled backup. `confirm-gap` then exited with 0, and the revoked principal's pending write committed. The report named the revocation only afterwards.
- **Cause.** A recorded revocation blocked only if the latest restore had lost it. An unconfirmed gap also extends across later restores and overrides.
- **Fix.** It blocks unless an earlier gap after its CSN was confirmed (`LoggedRevocations.isInLatestGap`).
- **Cost.** None.
- **Test.** `LoggedRevocationsTest`.
