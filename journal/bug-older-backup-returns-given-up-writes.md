# Given-up writes returned from an absent site, if the next backup predated the authorization

- **Found by** simulator seed 29, and a review (by a model) of the checker's exemption for it.
- **Symptom.** A site is cut or retired while `authorize-history` gives up its receipt of 999. The next restore uses the same backup or an older one. Its recovery committed the receipt again, and no list had it.
- **Cause.** The authorization is a record of the history that the second restore discards. The site never followed that history, so it reported as for any lost write.
- **Fix.** Each node keeps the restores that it knows outside its committed state (`replication.KnownRestores`), and sends them with its offer and its report. The leader passes them on with each request, and first waits for a node that knows a skipped generation (`recovery.ReportGate`). The absent node then omits what was given up, and stores those stamps for later recoveries (`site.replica.MissedAuthorizations`). Dropping staged writes at the group would have missed the expired ones, and the node would have reported them all again at the next recovery.
- **Cost.** The file `known-restores`. If no node followed a restore and one is unreachable, the next recovery's reports start after half of its wait. If no node that followed the authorization connects by then, [the writes still return](bug-unknown-authorization-returns-writes.md): the group cannot tell that from a restore that nobody followed, after which they must. An expired write that was [pending at the fork point](bug-pending-given-up-write-returns.md) returns as `unknown` if the backup is older than the authorization's.
- **Why the checks missed it.** The checker excused it.
- **Test.** `RetiredSiteRecoveryTest.givenUpWriteDoesNotReturnFromAnAbsentSite`, `givenUpWriteDoesNotReturnWhicheverSiteReportsFirst` and `writeThatALaterRestoreBroughtBackIsRecoveredFromAnAbsentSite`; `RecoveryRetentionTest.absentSiteReportsOnlyTheWritesThatALostAuthorizationKept`.
