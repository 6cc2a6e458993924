# A recovery lost the kept part of a batch that release 0.2.0 had interrupted

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-split-batch.md). On real processes, with 0.2.0 and then 0.5.0, 37 of 39 kept receipts returned.
- **Symptom.** A command's budget interrupted a batch under release 0.2.0 or earlier. The fork point of an `authorize-history` lies after that command, and before the next one has passed the batch's executed writes. Their verdicts expire. A recovery from an older backup omitted them, and no list had them.
- **Cause.** Those commands left no marks of the executed writes, so the restore's record of kept writes lacked them.
- **Fix.** Only a write of format version 1 or 2 can have run in such a command. A node judges those [as after a restore of 0.4.0](bug-earlier-release-abandons-kept-writes.md) (`site.replica.FollowedAuthorizations`). That also covers a restore that 0.5.0 has made. Reading the command's version from the write log would not, and a backup of 0.1.0 has no such log.
- **Cost.** A given-up write that 0.2.0 or earlier accepted can return, listed as `unknown`, if it was pending at the fork point in its origin's first batch, and its session has continued.
- **Why the checks missed it.** No seed runs commands of an earlier version.
- **Test.** `RecoveryRetentionTest.keptPartOfAnUnmarkedBatchIsRecovered`.
