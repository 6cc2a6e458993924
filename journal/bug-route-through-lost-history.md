# No commit crossed between peer sites while one node was on a lost history

- **Found by** simulator seed 150021. Release 0.2.0 does not have the bug.
- **Symptom.** The first node of a site had not followed a restore. Its peer site, without an uplink, got no commits. A second recovery waited for that site to catch up, and never ended.
- **Cause.** Data crosses between two sites on one selected link. Its end was ready and had a working disk, but could relay no frame of the restored history.
- **Fix.** While a live node is on an earlier generation than a peer, every link to that peer carries data (`SiteRouting.carriesData`).
- **Cost.** Duplicates cross between the sites until their last live node has followed the restore.
- **Why the checks missed it.** The routing's tests had no restore, and the seed needs two restores with a node that misses the first.
- **Test.** `PeerSiteRestoreTest`.
