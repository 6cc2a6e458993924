# A restore reuses the generation of an override that left no evidence (open)

- **Found by** an independent tester (a model) of disasters.
- **Symptom.** The restart rule is overridden while the group runs without its witnesses and is cut from the sites. The group commits, and is lost before a backup or the archive has those commits. The restored group gives their CSNs to other writes, and a log cursor from before continues without `history_forked`.
- **Cause.** The override takes the next generation without a promise from a witness or a site, so the restore cannot know of it.
- **Fix.** None yet. [Every case with evidence is fixed](bug-restore-confuses-override-branches.md), and a group that waits for its witnesses commits nothing before they have the override. The rest needs disjoint generations for overrides and restores, of which a fleet has only 255.
- **Cost.** None.
- **Test.** The expected failure in `RestorePlanTest`.
