# Copies of one write and of one snapshot filled a peer site's thin uplink

- **Found by** the simulator, with the seeds 6100000491 and 6100000683 of release 0.7.0.
- **Symptom.** A site with a peer site and a flapping uplink of about 8 kB/s did not get the frame of a write of 96 kB in 180 s.
- **Cause.** The write's first burst filled the uplink's queue, so the links between the sites timed out. Several were selected in turn as they reopened. Each kept sending its copy of the write, and each node that had got a snapshot offer kept its own transfer, whose requests waited behind that copy.
  The node with the feed link was one of them. It could not subscribe, but kept its peers from taking the uplink. In the other seed, a snapshot from the peer site and one from the commit group shared the uplink, and the second went on after the first had ended.
- **Fix.** `RedundantTransfers` closes a link to another site in three cases:
  - It has been deselected for 1 s, and has a backlog or serves this node's snapshot.
  - It serves a snapshot, and a node of this site has been ahead for 2 s. The same rule ends a slow snapshot from the commit group.
  - It serves a snapshot slowly, while another node gets one through the uplink.

  A node that receives another site's snapshot no longer claims the uplink.
- **Cost.** A closed link loses the message in transit. If both paths are slow, the commit group's snapshot wins, unless the peer site's is [much faster](bug-slower-uplink-replaces-snapshot.md).
- **Tests.** `PeerSiteTrafficTest.linkThatIsNoLongerSelectedDiscardsItsBacklog`, `returningUplinkReplacesASlowSnapshotFromThePeerSite` and `onlyOneSnapshotCrossesAThinUplink`.

Later changes have shifted the seeds, so they were run on release 0.7.0 with the fix, which was switched on when the uplink began to flap. The cells are the seconds until the frame arrived.

| Variant | 6100000683 | 6100000491 |
| --- | --- | --- |
| Release 0.7.0 | Over 180 | Over 180 |
| The first two rules, in a draft | About 125 | About 135 |
| The first two rules, and no claim of the uplink | 120 | Over 180 |
| All | 120 | 155 |

Small changes move these times by tens of seconds, so the margin is thin. The seeds' small logs force a snapshot, and the statuses of nine links still take a large part of such an uplink.
