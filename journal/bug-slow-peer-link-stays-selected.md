# One node's slow link holds back a site that depends on its peer site

This bug is open. Release 0.2.0 does not have it.

- **Found by** an independent tester (a model) of the site nodes.
- **Symptom.** A site had no uplink, and its first node's links to the peer site had 64 kbit/s. A write at another node had no verdict after 20 s, although six links ran at full speed. Stopping the slow node ends it.
- **Cause.** Only one link between two peer sites now carries data. `SiteRouting` chooses it by the nodes' names and health, not by its speed.
- **Why it is open.** No fix has been tried yet. Using all nine links again would bring back the flooded uplinks, which need no fault at all. `SlowLinkDetector` does this job for the links to the commit group.
- **Test.** `PeerSiteTrafficTest.siteWithoutUplinkAvoidsItsOneSlowNode`, which is expected to fail.
