# A slower uplink replaces a snapshot from the peer site

- **Found by** an independent tester (a model), in the simulator. Open. Two runs on real processes did not show it, for an unknown reason.
- **Symptom.** A cut site had received over half of a snapshot from its peer site at 50 kB/s, when its uplink returned at 3 kB/s on a separate path. It started again on the uplink, and had not finished after 900 s. Before [the fix of redundant transfers](bug-copies-fill-thin-uplink.md), it finished after 102 s. No write is lost.
- **Cause.** `RedundantTransfers` closes a slow link to the peer site once a node receives a snapshot through the uplink, and compares neither their rates nor their progress.
- **Possible fix.** The nodes' statuses could state both. On a shared uplink, each rate depends on the other transfer.
- **Test.** `PeerSiteTrafficTest.slowerUplinkLeavesThePeerSiteItsSnapshot`, an expected failure.
