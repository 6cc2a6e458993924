# Replaced site disks left no copy of committed writes for a recovery

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** Once the disks that held a committed write had been replaced, however far apart, a restore lost it. A verdict that only a lost disk knew could change without being listed.
- **Cause.** A new disk got the committed state and the tail, but not the retained writes, nor what its predecessor may have uploaded.
- **Fix.** A node that starts empty copies the retained and live log of each peer at its site, with the vector of the writes that an admin gave up. It counts all that its peers held as possibly uploaded.
- **Cost.** Up to twice `site.retained_write_bytes` over the LAN for each new disk. The copies are not merged, since that needs an index of all stamps, so that node's quota covers a shorter period until they age out.
- **Why the checks missed it.** No restore seed lost a site disk. `RecoveryEquivalence` now replaces all three of a site.
- **Test.** `RecoveryRetentionTest.writesOutliveTheReplacementOfEveryDisk` and `verdictThatOnlyALostDiskKnewIsListedAsUnknown`.
