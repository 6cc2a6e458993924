# A second restore of a backup that precedes the sites reused the generation

- **Found by** an independent tester (a model) of operations.
- **Symptom.** `recover` reported success with no writes, and the site never followed.
- **Cause.** The quorum for a generation came from the backup's catalog, which had no site. Nothing compared the generation with the reports.
- **Fix.** The quorum is of the topology file's replica sets. A report from this or a later generation stops the recovery, and the command names the generation to use.
- **Cost.** Sites that are in the file but not running count against the quorum.
- **Why the checks missed it.** Every test took its backup after registering the sites.
- **Test.** `RestoreGenerationTest`.
