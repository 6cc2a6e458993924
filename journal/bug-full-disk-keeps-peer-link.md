# A node without room for a snapshot kept the link to its peer site

- **Found by** an independent tester (a model) of the site nodes. No release had it.
- **Symptom.** A site reached only its peer site, and needed a snapshot for which its first node had no room. The other two got no verdicts until that node was stopped.
- **Cause.** Two fixes met. Only one link between peer sites carries data, chosen among ready nodes. And a node without room [stays ready](bug-all-nodes-lack-space.md) until a node of its own site is ahead, which none could be.
- **Fix.** A node reports the shortage in its status, and both ends prefer a link without one.
- **Cost.** One more field in the status.
- **Test.** `PeerSiteTrafficTest.nodeWithoutSpaceForASnapshotGivesUpTheLinkToItsPeerSite`.
