# A peer site had no feed while it fetched an added partition

- **Found by** torture seed 198933312807470 ([torture.md](torture.md)).
- **Symptom.** A peer site had no feed for 40 s after its subscription grew, and completed no prefetch.
- **Cause.** The site that finished its prefetch first offered the other a whole snapshot. Each node there took the offer, which ended its prefetch and its frames until the transfer was over.
  The simulator shows this sequence; the files of the torture run were not examined.
- **Fix.** A node takes another site's snapshot only after its own site has had no feed for 5 s (`SiteRouting.acceptsSnapshot`).
- **Cost.** A site that reaches only its peer site starts a snapshot up to 5 s later.
- **Why the checks missed it.** No test measured the verdicts of a peer site during a prefetch.
- **Test.** `PeerSiteTrafficTest.siteKeepsItsFeedWhenItsPeerSiteHasFetchedAnAddedPartitionFirst`.
