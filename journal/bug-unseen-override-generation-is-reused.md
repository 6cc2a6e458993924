# A restore reuses the generation of an override that left no evidence (partly fixed)

- **Found by** an independent tester (a model) of disasters.
- **Symptom.** The restart rule is overridden while the group runs without its witnesses and is cut from the sites. The group commits, and is lost before a backup or the archive has those commits. The restored group gives their CSNs to other writes, and a log cursor from before continues without `history_forked`.
- **Cause.** The override took the next generation without telling anything that outlives the group. Also, a restore without two witnesses ignored the generations that the backups, the archive and the last witness knew.
- **Fix.** The leader admits no write in an override's generation until two witnesses have its start record, or `backup_directory` has the file `generation-N-HISTORY`. A restore takes a higher generation than that file, and reports a gap if it lacks that one. `pending-restore` carries the highest known generation to the member's start.
- **Open.** A fleet without a backup schedule has no such directory, so the bug remains while it runs without witnesses.
- **Rejected.** Skipping generations at each restore: any number of overrides can be unseen, and a fleet has 255. Odd generations for restores and even ones for overrides: an unseen override can then exceed the restored generation, and the next override takes it again. Waiting for the sites: a cut headquarters could not resume. A full fix needs a second counter inside each CSN, which every token, cursor and stored vector would have to learn.
- **Cost.** After an override, a group whose witnesses and backup directory are both unavailable admits no write until one returns, or the topology has no directory. One optional byte in `pending-restore`.
- **Test.** `RestorePlanTest.generationOfAnOverrideWithoutWitnessesIsNotUsedAgain`, and the test after it. The open case is the expected failure there.
