# A restore reused the generation of an override that left no evidence

- **Found by** an independent tester (a model) of disasters.
- **Symptom.** The restart rule is overridden while the group runs without its witnesses and is cut from the sites. The group commits, and is lost before a backup or the archive has those commits. The restored group gave their CSNs to other writes, and a log cursor from before continued without `history_forked`.
- **Cause.** The override took the next generation without telling anything that outlives the group. Also, a restore without two witnesses ignored the generations that the backups, the archive and the last witness knew.
- **Fix.** The leader commits nothing in an override's generation until two witnesses have its start record, or `backup_directory` has the file `generation-N-HISTORY`. A restore takes a higher generation than that file, and reports a gap if it lacks that one. `pending-restore` carries the highest known generation to the member's start.
- **Without that directory,** the leader waits for a majority of the nodes of a majority of the replica sets (`GenerationQuorum`), which a restore without witnesses asks too. Admission runs meanwhile, since it receives the sites' reports, but proposes nothing. A node that cannot follow yet records the generation when the leader asks on its resubmission link. Otherwise the wait would block `confirm-gap`, and so itself.
- **Rejected.** Skipping generations at each restore: any number of overrides can be unseen, and a fleet has 255. Odd generations for restores and even ones for overrides: an unseen override can then exceed the restored generation, and the next override takes it again. A second counter inside each CSN: every token, cursor and stored vector would have to learn it. The wait for the sites was rejected at first too, for its cost.
- **Cost.** After an override, a group whose witnesses and backup directory are both unavailable commits nothing until one returns. A group that has neither commits nothing until most sites connect, or the topology gets a directory. One optional byte in `pending-restore`, and two messages.
- **Limits.** A fleet without sites, witnesses and a directory has nowhere to record a generation. A forked node of an earlier release counts without recording it.
- **Test.** `RestorePlanTest.generationOfAnOverrideWithoutWitnessesIsNotUsedAgain` and the test after it, and `UnwitnessedOverrideTest`.
