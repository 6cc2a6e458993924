# After a split within a site, ready nodes acknowledge nothing until their tails are exchanged

**Open.** Found by an independent tester (a model), on real processes.

- **Symptom.** Two nodes each accepted 22 MB while split, and rejoined at 10 Mbit/s. Both reported `ready`, and answered `outcome_unknown` for 18 s. No write was lost.
- **Cause.** A peer counts as acknowledging once its link is open, so a write needs its disk (`Durability`). `PeerSender` sends entries in order, so that write waits behind the whole tail.
- **Why it is open.** A node that lacks commits [reports that it is not ready](bug-returning-peer-stalls-site.md), to all its peers. Doing so for a missing tail would make the two nodes that never split stop waiting for each other too, and leave their writes on one disk. The fix needs that state for each link.
- **Test.** `TailMergeTest.nodeThatWasSplitOffAcknowledgesWritesWhileItsTailIsSent` is expected to fail.
