# A recovery rejected committed retries, and reopened resolved exceptions

**Found by** two independent testers (models), of restores and of the whole system under load. The second lost 283 resolutions in two runs.

**How it showed.** Exceptions arose after a backup, and were resolved or retried. After a restore and a recovery they were open and retryable, the notes were gone, and the retries were `dependency_rejected`, so that picked units were back in stock.

**Cause.** A recovered write gets a new CSN, and so did its exception. The supervisors' writes ran again with the old CSNs.

**Fix.** The endpoints' writes name an entry by its CSN and by its id (`ExceptionIndex`). A recovery indexes each entry that it lists by that id, and the commit group follows the index if the CSN has no entry. An entry can move to another site's list, if the site that had it reports late; the index follows that too. An entry whose verdict has changed is not indexed, so an old resolution cannot hide it.

A map from old to new CSNs, which the testers suggested, needs the old verdict, and by itself fails at a second restore of the same backup: the sites then report the CSNs of the second history, while the supervisors' writes name those of the first. A map from former CSNs to ids exists as well, for writes without ids: those of release 0.2.0, and of programs that call the procedures themselves. It is in the replica set's partition, so that its site can report it to the next recovery.

An upgrade from 0.2.0 on real processes, followed by a restore, showed one more case. A recovery repeated a stranded lock but not the commit group's removal of it, and so rejected the retry that had followed. A reopening at headquarters can be lost in the same way. A retry that had committed now disregards locks and plain resolutions (`ExceptionRetry.createRecoveryReader`).

**Cost.** Two permanent records for each recovered exception, one of them also at its site, and 33 bytes for each entry in a resolving or reopening write.

**Why the checks missed it.** No test combined a supervisor with a restore.

**Tests.** `ExceptionIdentityTest.recoveryKeepsResolutionsAndRetries`, `recoveryKeepsARetryThatFollowedALostReopening`, `secondRecoveryKeepsWhatWasDoneInEitherHistory` and `lateReportOfARetryResolvesTheEntryThatAnotherSiteGot`.
