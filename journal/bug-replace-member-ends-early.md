# `replace-member` ended while the new member had no state

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** In a group whose Raft log had never been truncated, the command reported success while the new member was still downloading its checkpoint at CSN 0.
- **Cause.** A learner was promoted once it had synced the log. With a whole log available it does that at once, and fetches the state beside it.
- **Fix.** The learner must also report that it has caught up and does not lag.
- **Cost.** A node that cannot keep up with the group's load is never promoted, and the command does not end.
- **Why the checks missed it.** The replacement tests used a truncated log, where the download comes first.
- **Test.** `MemberReplacementTest.replacementEndsOnlyOnceTheNewMemberHasItsState`.
