# A site whose nodes all lacked room for a snapshot acknowledged on one disk

- **Found by** an independent tester (a model) of the write path. Release 0.2.0 does not have the bug.
- **Symptom.** With three linked and ready nodes, all 162 writes with `min_copies: 2` were refused, and 121 of 162 others were `single_disk`.
- **Cause.** The fix of [bug-full-disk-stops-site](bug-full-disk-stops-site.md) made a node without room tell every peer not to wait for its disk. But it can still take the entries of a peer that has not installed the snapshot either.
- **Fix.** A node withdraws its acknowledgements and its readiness only while a peer of its site is at a position that it cannot reach (`SnapshotHandoff.lacksSpaceToReach`).
- **Cost.** None.
- **Why the checks missed it.** Each test limited one disk.
- **Test.** `SiteSnapshotFaultTest.nodesThatAllLackSpaceStillAcknowledgeOnTwoDisks`.
