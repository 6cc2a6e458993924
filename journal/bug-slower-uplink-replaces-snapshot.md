# A slower uplink replaced a snapshot from the peer site

- **Found by** an independent tester (a model), in the simulator. Two runs on real processes did not show it, for an unknown reason.
- **Symptom.** A cut site had received over half of a snapshot from its peer site at 50 kB/s, when its uplink returned at 3 kB/s on a separate path. It started again on the uplink, and had not finished after 900 s. Before [the fix of redundant transfers](bug-copies-fill-thin-uplink.md), it finished after 102 s. No write was lost.
- **Cause.** `RedundantTransfers` left the snapshot because a node of the site had later commits. That node only prefetched the new partitions, so it could not serve them.
  The first guess was the other rule, which left a slow snapshot for any on the uplink. It had the same fault, but fixing it alone did not pass the test.
- **Fix.** A peer counts as ahead only with the subscription of the snapshot. Each status has the rate of the node's snapshot or prefetch, and a snapshot from another site goes on while it is over four times as fast as the uplink's.
- **Cost.** Two transfers share a thin uplink for 5 s, until the second has been measured. The status has a new field. Progress is still not compared, so a snapshot that is nearly complete yields to one of a similar rate.
- **Test.** `PeerSiteTrafficTest.slowerUplinkLeavesThePeerSiteItsSnapshot`. `onlyOneSnapshotCrossesAThinUplink` guards the earlier fix.
