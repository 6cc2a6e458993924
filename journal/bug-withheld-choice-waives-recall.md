# A call that was answered `deferred` committed with a recalled pallet

- **Found by** an independent tester (a model), in a load run and then in a directed case.
- **Symptom.** A cut site answered `reserve_oldest_pallet` with `deferred`, because it [withheld the choice](bug-resend-names-another-choice.md). The pallet was recalled during the cut. The verdict, the worker's first answer, named that pallet.
- **Cause.** Only the reply lacked the prediction. The logged write had it, so the commit group waived the recall as for an acknowledged write.
- **Fix.** If a node knows at acceptance that it cannot confirm the choice of a guarded record, it logs the write with an empty list of guarded keys. Such a write keeps its choice, waives no restriction and has no site scope. No reply to a resend names its choice either.
- **Not chosen: logging it without a choice.** At its commit it would skip the recalled pallet, and take the one that the site had granted to the next scan.
- **Limit.** If a peer fails between the acceptance and its confirmation, the reply is `deferred`, and the write still commits and is listed. The node must log the write before its peers can confirm it, and that entry is the same in both runs. A reply that is lost has the same effect.
- **Still open.** An independent reader (a model) agrees for [a lost reply](limits.md#no-fix-is-possible), but not for a failed confirmation. The node could first have its peers reserve the write's id, and log the write afterwards. It would then know at the logging whether it may report the choice. That needs a durable reservation at each peer and one more round trip, and was not built. `ResentChoiceTest.choiceThatAPeerFailedToConfirmWaivesNoRecall` is expected to fail.
- **Cost.** Write format 6. Such a call runs twice at its node. If it was accepted while a peer was down, a resend stays `deferred` until the verdict.
- **Test.** `ResentChoiceTest.onlyAReportedChoiceWaivesALaterRecall`.
