# An empty commit node could not be rebuilt once the founders were gone

- **Found by** an independent tester (a model) of the commit group.
- **Symptom.** After all five founders had been replaced, a member with an empty disk stayed in `fetching_checkpoint`, and asked only the retired nodes.
  The test showed a second form: `replace-member` never ended once no founder was alive.
- **Cause.** An empty log starts with the founders as its voters, and the sender of a checkpoint was chosen among the voters of the member's own log.
- **Fix.** The sender is chosen from the latest membership that the member or a peer's recent report has. The same stale list decided whether a member short of space may discard its state, and whether it is needed for a quorum; both now use the latest one.
- **Cost.** None known.
- **Why the checks missed it.** No test replaced every founder.
- **Test.** `MemberReplacementTest.emptyMemberIsRebuiltAfterAllFoundersWereReplaced`.
