# A second recovery misses a retired site's notes if three sites are late

This bug is open.

- **Found by** a developer (a model), as a limit of [a fix](bug-position-notes-at-one-site.md), and reproduced in the simulator.
- **Symptom.** A second restore starts from before a recovery, and all three replica sets that keep that recovery's notes miss the wait. A retired site's reservation then runs before the receipt that it needed, and is rejected and listed. Its undone write commits again, and no list has it. The same notes serve a site that was cut throughout an undo. A backup from after the first recovery avoids this, and so does waiting for every node.
- **Cause.** The site reports the verdicts of the first history. The group does not know that notes exist, and runs the writes when the wait ends.
- **Left to try.** No fix was attempted. Notes at every set would remove the cause, but with 300 sites a replay step would write 100 times as many, and nothing bounds that memory. Instead, every set could keep one record that names the absent sets and those with their notes. The next recovery would hold an absent set's writes until one of those has reported. That needs a new stored record and a new rule for held sets.
- **Test.** `RetiredSiteRecoveryTest.noteOfARetiredSitesWriteOutlivesCutSites`, whose cases with three cut sites are expected to fail.
