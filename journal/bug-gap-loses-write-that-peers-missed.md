# A gap loses a write that committed while its node's peers were down

**Open.**

- **Found by** an independent reader (a model) of the recovery tests that release 0.7.0 deleted, in the simulator. It has not been shown on real processes.
- **Symptom.** A node accepts 20 receipts while both peers are down, and they commit. The peers return. A minute later the first node's disk is replaced, as the manual says. A restore with a gap then loses all 20, and lists them as `write_lost`. Release 0.6.0 recovered them.
- **Cause.** A returning node gets the effects of the commits that it has missed, but not their writes. `RetainedCopier` runs only at [a node that starts without state](bug-gap-loses-write-of-replaced-disks.md), so these writes stay on one disk until a backup has them.
- **Not tried.** A returning node could run that copier too. It reads all of a peer's retained log, up to `site.retained_write_bytes`, so it would first need a request for only the stamps that the node lacks.
- **Avoiding it.** An exact restore loses nothing. Nor does a gap whose backup was taken after those commits.
- **Test.** `MissedWriteGapTest.writesOfALoneNodeOutliveItsDiskOnceItsPeersHaveReturned`, as an expected failure. It requires the listing of each lost write.
