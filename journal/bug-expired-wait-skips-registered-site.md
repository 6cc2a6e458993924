# A recovery did not wait for the site whose registration it had asked for

- **Found by** an independent tester (a model) of the recovery's fixes, by reading, and reproduced in the simulator.
- **Symptom.** A recovery was blocked on a site that was [added and retired after the backup](bug-recovery-omits-unknown-retired-site.md). The admin registered it after `--wait-seconds` had passed. The replay began at once, and rejected a reservation that needed that site's receipt.
- **Cause.** The wait ran while the group refused the site's reports.
- **Fix.** Before the authorization, a new site in the catalog restarts the wait.
- **Cost.** One more wait, if any node is missing.
- **Why the checks missed it.** The blocker's test registered the site within the wait.
- **Test.** `RetiredSiteRecoveryTest.waitRestartsOnceARetiredSiteIsRegistered`.
