# Two instructions of a recovery were wrong

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A destroyed site, retired again in step 4, held another site, although the manual said that leaving the topology ends the wait. `restore --archive` said to repeat the catalog changes "since the backup", including those that it had just replayed.
- **Cause.** Both texts predate the behaviour. A site that was retired after the fork point is [awaited on purpose](bug-recovery-loses-retired-site.md): headquarters cannot tell whether its disks exist, and going on would reorder a session whose earlier writes they hold.
- **Fix.** The manual names `recover --wait-seconds 0` for a destroyed site, as the report already did. On real processes it ended the hold, and the waiting write committed. `restore` names the fork point.
- **Cost.** None.
- **Test.** None for the texts.
