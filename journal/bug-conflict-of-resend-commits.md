# A scan that was answered `conflict` committed after its worker had moved

An independent tester (a model) of the clients' history found both cases, on real processes. Each needs tokens that are valid at one site, and a lost reply or a restart of the application. The write was listed, and its verdict had `changed`.

| Case | Cause | Fix |
| --- | --- | --- |
| A cut site confirmed a conflict in the reply to a resend. The worker signed in at another site, where the scan committed | The libraries stored a binding conflict only for a first attempt, so the next resend lacked `after_conflict` | They also store it if the first answer to a write is a conflict |
| The scan committed through one site, whose reply was lost. The worker signed in at a cut site, which answered the resend with `conflict` | That site took its token as proof that no other site had a copy. The same held for a choice | A node confirms nothing for a resend with `submitted_with`, and answers `deferred` |

- **Tests.** `conflictThatANodeConfirmsForAResendBindsEveryLaterResend` in the Java client's `DefaultConflictTest`, its twin in `default-conflicts.test.ts`, and `ResentChoiceTest.cutSiteConfirmsNothingForAWriteThatAnotherTokenSubmitted`.
- **Cost.** One more sync of the outbox for such a conflict. After a change of token and an unanswered attempt or a restart, a cut site reports no conflict and no choice until the verdict.

## The first token resends

- **Found by** the author of that fix, by reading. Another tester (a model) wrote the tests.
- **Cause.** If the token that submitted the write resent it after another token's unanswered attempt at another site, the resend had no `submitted_with`. A cut site then confirmed a conflict.
- **Fix.** Once another token has sent a write, both libraries send `submitted_with` in every later attempt.
- **Tests.** `DefaultConflictTest.resendNamesItsSubmitterAfterAnAttemptWithAnotherToken`, and its twin in `default-conflicts.test.ts`.
- **Cost.** A cut site reports no conflict and no choice for such a resend.
- **Limit.** A restart forgets that attempt. But a resumed write has no acknowledgement, and on real processes its application was told no conflict.
