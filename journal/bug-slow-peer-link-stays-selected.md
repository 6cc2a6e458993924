# One node's slow link held back a site that depended on its peer site

- **Found by** an independent tester (a model) of the site nodes. It was a regression of release 0.3.0, from the fix in [bug-peer-sites-flood-uplinks.md](bug-peer-sites-flood-uplinks.md).
- **Symptom.** A site had no uplink, and its first node's links to the peer site had 64 kbit/s. A write at another node had no verdict after 20 s, although six links ran at full speed.
- **Cause.** Only one link between two peer sites carries data. `SiteRouting` chose it by the nodes' names and health, not by its speed.
- **Fix.** The ends of that link measure it with `SlowLinkDetector`. If it is slow, they close it and raise a count of moves, which the statuses spread with the next timeout.
  The count rotates the order of preference at both sites (`SiteRoute`), so they still agree on one link. With one slow node at each site, at most two moves reach a fast link.
- **Not chosen.** Each end avoiding its own slow link: the sites would then select different links, and send two copies on a slow uplink. It also never finds the fast link if both first nodes are slow.
- **Cost.** The first move comes after 5 s, and the second after 20 s more. If the uplink itself is below about 2 Mbit/s, a backlog is interrupted in the same way, and a snapshot may start again at another node.
  The status has a new field, which earlier releases ignore.
- **Why the checks missed it.** The tests of the routing throttled all nine links alike.
- **Test.** `PeerSiteTrafficTest.siteWithoutUplinkAvoidsItsOneSlowNode`, `backlogsAvoidOneSlowNodeAtEachSite` and `snapshotAvoidsASlowNode`. `dataStaysOnOneLinkAtATimeIfAllAreSlow` guards the earlier fix.
