# A site whose nodes have all diverged repeats its repairs

- **Found by** a run of 905 nodes, in which a set-up error gave two members other records than the other three. Both rebuilt themselves, but about 113 sites had taken their first copy from them.
- **Symptom.** Each node of such a site stops after a digest mismatch, fetches its data again, and stops again: 2 to 8 times in 13 minutes. Between the stops it serves the wrong records.
  In the simulator, three nodes with the same wrong record stopped 22 times in 10 minutes, and all still had that record.
- **Cause.** After `SiteRepair`, a node starts as with an empty disk, and takes the first snapshot that it is offered. That is a peer's, and `Uplink.shouldConnect` opens no feed while a peer has the uplink.
  The nodes compare at different times, so a diverged peer is nearly always running.
- **Fix.** The damage marker names the range that differed, and the repaired node reports it in its status until it has a copy (`RepairSources`). A peer offers it a snapshot only after a majority of the commit group has agreed with that peer on the range.
  A peer that has diverged too stops in that vote. Once all have, the site copies from the commit group. Other damage names no range, so a cut site still repairs it from a peer.
  The node that finds a difference also tells every member to vote on the range, so a diverged member stops before the site can copy from it again. A member creates no checkpoint until its open votes have ended. Each repaired node compares the range once more.
- **The same mistake elsewhere.** One match ended the search for a majority. Two members with the same wrong record therefore cleared each other, and neither stopped in 10 simulated minutes. A vote now ends only when a majority agrees or differs.
- **Not chosen.** These were judged from the code, and not built.
  - *After a mismatch, accept a snapshot only from the commit group.* One node with bad memory would then need hours of a thin uplink for what a peer can supply.
  - *Stage the group's snapshot beside the store.* The site would keep serving, but from records that are known to be wrong, and it needs twice the disk.
- **Tests.** In `RepairTest`, `repairsEachNodeOnceIfAllNodesOfASiteHaveTheSameDivergedRecord`, `repairsADivergedNodeFromAPeerThatAgreesWithTheGroup` and `rebuildsEachOfTwoEquallyDivergedCommitNodesOnce` failed before the fix.
  `repairsChecksumDamageFromAPeerWhileTheSiteIsCutOff` guards what must not change.
- **Not covered.** The vote covers the range that differed, and not the source's other records. A peer of an earlier release offers its snapshot without a vote. Divergence that nothing reports is served until [the weekly pass](bug-divergence-is-found-late.md) reaches it.
- **Cost.** A site whose nodes have all diverged serves nothing until the commit group's copy has arrived. A diverged node whose site is cut off stays unready until the uplink returns. Otherwise its repair starts about three seconds later.
  `PeerStatus` and `DigestRequest` each gain a field, and a site node the file `diverged-range`.
