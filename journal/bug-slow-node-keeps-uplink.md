# A node with a slow path kept its site's uplink

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Only the uplink's node had a path of 30 kbit/s to headquarters. After 60 s, 23,370 of 30,000 writes were tentative. They drained in 1.9 s once that node was killed.
- **Cause.** `Uplink` gave up its role for a stalled disk, a lack of space or missing commits, but never for a slow path. `LinkTrial` tried other members, but only from the same node.
- **Fix.** After a trial that finds no faster member, the node asks one peer in turn to run it (`PathTrials`). A peer that passes precedes all others for 10 s, and the slow node closes its links once the peer's work.
  On a slow uplink the peer's trial fails too, so nothing in transit is discarded.
- **Not chosen.** Moving after a timeout that the nodes share, as [peer sites do](bug-slow-peer-link-stays-selected.md). Each such move would interrupt the message in transit on every slow uplink.
- **Cost.** A slow uplink carries twice as many trials, each a handshake and 3 to 32 KiB. The status has two new fields, which earlier releases ignore.
- **Not changed.** From reading, the uplink stays where it is while the site's nodes share a snapshot from it, and on a path with a long round trip, where no trial runs.
  A site can stay with [the slowest member](bug-costly-calls-outrun-followers.md). In 2 of 18 restores, a site's first verdict after `confirm-gap` took over 20 s, perhaps because its uplink waits 5 s at each member that has no feed.
- **Test.** `UplinkProgressTest.nodeWithASlowPathLeavesTheUplinkToAPeer`, `nodeWithASlowFeedLeavesTheUplinkToAPeer` and `uplinkReachesTheOnlyNodeWithAFastPath`. `peersTrialMovesNothingOnASlowUplink` guards slow uplinks. The fix has not run on real processes.
