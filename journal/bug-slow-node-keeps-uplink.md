# A node with a slow path keeps its site's uplink

**Open.** Found by an independent tester (a model), on real processes.

- **Symptom.** Only the uplink's node had a path of 30 kbit/s to headquarters. After 60 s, 23,370 of 30,000 writes were tentative. They drained in 1.9 s once that node was killed.
- **Cause.** `Uplink` gives up its role for a stalled disk, a lack of space or missing commits, but never for a slow path. `LinkTrial` tries other members, but only from the same node.
- **Why it is open.** A slow uplink looks the same from one node, and a move discards the message in transit. The fix needs timeouts that the site's nodes share, as [peer sites have](bug-slow-peer-link-stays-selected.md).
- **Of the same kind, without a test.** A site can stay with [the slowest member](bug-costly-calls-outrun-followers.md). In 2 of 18 restores, a site's first verdict after `confirm-gap` took over 20 s, perhaps because its uplink waits 5 s at each member that has no feed.
- **Test.** `UplinkProgressTest.nodeWithASlowPathLeavesTheUplinkToAPeer` is expected to fail.
