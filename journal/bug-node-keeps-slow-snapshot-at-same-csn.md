# A node kept a slow snapshot although its own site had the partition

- **Found by** `PeerSiteTrafficTest.returningUplinkReplacesASlowSnapshotFromThePeerSite`, when [the digests of changes](bug-diverged-member-feeds-sites.md) shifted its draws.
- **Symptom.** A node was receiving a new partition from the peer site at 8 KB/s. The uplink returned, and the site's other nodes had that partition within a second. The node still lacked it a minute later.
- **Cause.** A node [leaves a slow snapshot](bug-copies-fill-thin-uplink.md) for a peer that is ahead, and only a higher CSN counted. This node had already received the last commit, which changed the subscription.
- **Fix.** At the same CSN, a peer with a later subscription is ahead too (`RedundantTransfers.isAhead`).
- **Test.** That test fails for two of its three delays without the fix.
- **Cost.** None.
