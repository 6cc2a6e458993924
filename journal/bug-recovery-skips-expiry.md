# A restore or undo rejected the writes that followed an expiry

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** Reservations and picks of stock that an expiry had returned became `insufficient_stock` and `unknown_reservation`.
- **Cause.** Without an archive, the writes that ran scheduled calls were lost with headquarters. With one, they named their calls by a seal round, and rounds do not advance in a recovery.
- **Fix.** The call's replica set keeps a copy of each such write, and reports it. A recovered run finds its call by id. Running due calls whenever a verdict would change needs no stored copy, but cannot tell which of several reservations had expired.
- **Cost.** One record for each scheduled call at one replica set, for 7 days. Calls that release 0.2.0 ran have no copy, so take a backup after the upgrade.
- **Why the checks missed it.** The restore seeds had only plain writes at sites. `RecoveryEquivalence` now runs the whole workload, and compares the recovered fleet with the lost one.
- **Test.** `RecoveryEnvironmentTest.writesThatFollowedExpiriesStayCommitted`.
