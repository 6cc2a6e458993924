# A deleted `witness-log.set-aside/` stopped every restore

- **Found by** an independent tester (a model) of the restore's plan. The plan had caused it, and no release has it.
- **Symptom.** An operator deleted that directory at a stopped witness, which then started as intact. A restore failed after a minute with "no witness has sent entry N".
- **Cause.** The witness still reported the ranges in its metadata, and the restore reads every reported log to name the omitted commits.
- **Fix.** At its start, a witness forgets a replaced log that does not have its recorded first and last entry.
- **Cost.** None.
- **Test.** `FencingTest.witnessOffersNoReplacedEntriesAfterTheirDirectoryIsDeleted`.
