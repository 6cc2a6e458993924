# After a split within a site, ready nodes acknowledged nothing until their tails were exchanged

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Two nodes each accepted 22 MB while split, and rejoined at 10 Mbit/s. Both reported `ready`, and answered `outcome_unknown` for 18 s. No write was lost.
- **Cause.** A peer counted as acknowledging once its link was open, so a write needed its disk (`Durability`). `PeerSender` sends entries in order, so that write waited behind the whole tail.
- **Fix.** The sender decides this for each peer (`PeerBacklog`). A peer that has been back for `site.failure_timeout_millis`, and still lacks what was logged while it was away, does not count until it has that.
  The two nodes that never split keep waiting for each other. A peer that was never away always counts, however slow it is.
- **Cost.** The node that was alone answers `single_disk` until its tail has arrived, and refuses `min_copies: 2`. Its writes still wait for one failure timeout after the link opens. No change of the protocol.
- **Test.** `TailMergeTest.nodeThatWasSplitOffAcknowledgesWritesWhileItsTailIsSent` failed before.
