# After `authorize-history`, a session's new write overtook a late report of an earlier recovery

- **Found by** simulator seeds 30 and 7200233 of the restore scenario.
- **Symptom.** A site missed a recovery. The group was restored again, from a later backup, and authorized without a recovery. The site still reported, but its sessions' next writes, at headquarters or another site, ran first and could be rejected.
- **Cause.** The gates for new writes (`RestoreGate`, `AdmissionTerm.awaitsReports`) applied only if the latest restore had a recovery.
- **Fix.** They also apply while a replica set whose reports the backup's last recovery lacked has neither reported nor followed (`RecoveryRoster.readLateSets`). No other set is awaited, and none if that recovery had all reports or a timeout of 0.
- **Cost.** Meanwhile a session whose last write was given up waits too, and so do its site's uploads: a write does not show which restore lost its predecessor. `recover --wait-seconds 0` is refused after `authorize-history`, and accepting it needs a command version. So the wait for a dead site ends only when its nodes are replaced or it is retired.
- **Why the checks missed it.** The seeds had only begun to resume sessions at headquarters.
- **Test.** `HeadquartersOrderTest.writeWaitsForALateSiteAfterALaterAuthorization`, `uploadWaitsForALateSiteAfterALaterAuthorization` and `waitAfterALaterAuthorizationEndsWithTheLateSite`.
