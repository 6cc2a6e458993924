# A commit node refused the retry of a committed write

- **Found by** two independent testers (models), of the fleet tools and of the clients.
- **Symptom.** A write committed at headquarters, and its reply was lost. After a new procedure version or a new partition owner, the retry got 400 or 403 with `retry_safe: false`, and both clients reported that it had no effect.
- **Cause.** `CommitWrites` validated a request against the current catalog and role. Only a valid write reached the log, where its first copy is found. Site nodes look first.
- **Fix.** Before it refuses a write's content, a commit node reads the verdicts of the request's ids linearizably. It answers with the verdict, `sequence_reused` or `expired`; with `outcome_unknown` while it is still forwarding a copy;
  and with the read's retryable refusal if it cannot confirm its state. A write that merely does not fit the rest of its batch gets `overloaded`, not `too_large`.
  A copy that another member is still forwarding is invisible to this read; the [validation scope](bug-refusal-after-roaming.md) covers that for the clients.
- **Cost.** An invalid write at headquarters takes one read-index round, and a member without a quorum answers it with `commit_unreachable`. Valid writes take no extra round.
- **Why the checks missed it.** Retries were tested under faults, and catalog changes at sites, but no retry at a commit node spanned a catalog change.
- **Test.** `CommitServiceTest.retryThatTheCatalogNowForbidsGetsItsFirstVerdict`, `isolatedMemberGivesNoFinalRefusal` and `retryWithALowerRoleIsNotRefusedWhileItsFirstCopyIsForwarded`.
