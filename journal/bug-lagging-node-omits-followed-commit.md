# A lagging node showed a write without the commit that it followed

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** A scanner read a commit, and then wrote with `writes_follow_reads`. A scan at the peer site had the write and not the commit: in 20 of 20 rounds with a round trip of 600 ms to headquarters, and in 1 of 20 without a fault.
- **Cause.** Only the accepting node checked the token. The entry reached its peers without the CSN that it followed, and may overtake the frames.
- **Fix.** Such a write names the accepting view's CSN as its awaited CSN, so a node that lags defers it and its session's later writes. It keeps its site scope, which an awaited CSN used to exclude.
- **Not chosen.** Holding the block back at the peer would make acknowledgements wait for its frames.
- **Cost.** The accepting node runs such a write twice. A node that lags shows it only once it has the commits.
- **Why the checks missed it.** No simulated scanner set `writes_follow_reads`, and its tests read only at the accepting node.
- **Test.** `FollowedReadsTest`. `OwnedPartitionTest.writeThatFollowsReadsHasSiteScope` guards the scope.
