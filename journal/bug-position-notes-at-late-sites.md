# A second recovery missed a retired site's notes if three sites were late

- **Found by** a developer (a model), as a limit of [a fix](bug-position-notes-at-one-site.md), and reproduced in the simulator.
- **Symptom.** A second restore starts from before a recovery, and all three replica sets that keep that recovery's notes miss the wait. A retired site's reservation then ran before the receipt that it needed, and was rejected and listed. Its undone write committed again, and no list had it. The same notes serve a site that was cut throughout an undo.
- **Cause.** The site reports the verdicts of the first history. The group did not know that notes existed, and ran the writes when the wait ended.
- **Fix.** A recovery gives every set one record that names the sets with its notes, and the nodes keep it with their [known restores](bug-older-backup-returns-given-up-writes.md). The next leader requests the report of a node that missed that recovery only after one of those sets has reported (`recovery.ReportGate`). Until then the node counts as missing, so no new rule for staged writes was needed. For a recovery of 0.4.0, the leader assumes the catalog's first three sets. Notes at every set would have multiplied a replay step's memory by 100.
- **Cost.** One small record for each set and recovery. The absent site is late while all three sets are. `--wait-seconds 0` ends that, with the old symptom.
- **`--wait-seconds 0`.** It is never a default: the operator gives up on the missing nodes, and the manual names the consequences. A session's order is then within the bound of release 0.2.0, where a late report ran "after newer writes, also of its own sessions".
  The return of an undone write is not, since 0.2.0 promised that a rejected write stays rejected. It is part of [a known issue](bug-unknown-authorization-returns-writes.md): only the missing sets know what was undone, so the group can only wait or run the site's writes.
- **Why the checks missed it.** The seeds have three sites, so one set with notes always reports.
- **Test.** `RetiredSiteRecoveryTest.noteOfARetiredSitesWriteOutlivesCutSites` and `retiredSiteWaitsForTheSetsThatKeepItsNotes`.
