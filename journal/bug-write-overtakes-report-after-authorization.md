# After `authorize-history`, a session's new write overtakes a late report of an earlier recovery

This bug is open.

- **Found by** simulator seed 30 of the restore scenario, at 5fe66a97.
- **Symptom.** A site misses a recovery. The group is restored again, from a later backup, and authorized without a recovery. The site still reports, but its sessions' next writes at headquarters run first. Each write runs once. Release 0.2.0 documented that order for every late report.
- **Cause.** The gates for new writes (`RestoreGate`, `AdmissionTerm.awaitsReports`) apply only if the latest restore has a recovery.
- **Left to try.** No fix was attempted. The gates could apply while an earlier recovery lacks reports. They would then also stop the sessions whose writes were given up, and `recover --wait-seconds 0`, which ends such a wait, is refused after `authorize-history`.
- **Why the checks missed it.** The seeds have only begun to resume sessions at headquarters.
- **Test.** `HeadquartersOrderTest.writeWaitsForALateSiteAfterALaterAuthorization`, which is expected to fail.
