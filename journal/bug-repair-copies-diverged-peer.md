# A site whose nodes have all diverged repeats its repairs

- **Found by** a run of 905 nodes, in which a set-up error gave two members other records than the other three. Both rebuilt themselves, but about 113 sites had taken their first copy from them.
- **Symptom.** Each node of such a site stops after a digest mismatch, fetches its data again, and stops again: 2 to 8 times in 13 minutes. Between the stops it serves the wrong records.
  In the simulator, three nodes with the same wrong record stopped 22 times in 10 minutes, and all still had that record.
- **Cause.** After `SiteRepair`, a node starts as with an empty disk, and takes the first snapshot that it is offered. That is a peer's, and `Uplink.shouldConnect` opens no feed while a peer has the uplink.
  The nodes compare at different times, so a diverged peer is nearly always running.
- **Workaround.** Empty the directories of the site's nodes together, once they have no tentative writes. Or turn off the automatic restart until all of them have stopped, and then start them: each keeps its tentative log for the import.
  Either way the site needs its uplink, and serves nothing until the copy has arrived.
- **Not chosen.** These were judged from the code, and not built.
  - *After a mismatch, accept a snapshot only from the commit group, unless the site is cut off.* The node has deleted its store by then, and a copy over a thin uplink can take hours. Its peers stop and delete theirs meanwhile.
    A cut at that point leaves the site without any copy until the uplink returns. One node with bad memory would also need the uplink for what a peer supplies today.
  - *Do so only while all peers are ready.* The next peer's stop then ends the transfer, so on a thin uplink the repairs still repeat.
- **A fix** must keep a usable copy at the site until the commit group's has arrived. The node could stage a full snapshot beside its store, or fetch only the ranges whose digests differ. Both change the snapshot transfer.
- **Test.** `RepairTest.repairsEachNodeOnceIfAllNodesOfASiteHaveTheSameDivergedRecord` is expected to fail. `repairsADivergedSiteWhoseNodesRestartAfterAllHaveStopped` has the same divergence and passes, since no peer has a copy to offer.
