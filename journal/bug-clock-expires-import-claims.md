# One node's wall clock erased the fleet's record of imported calls

- **Found by** an independent tester (a model).
- **Symptom.** A site node's clock was 8 days ahead during an unrelated import. Afterwards headquarters accepted a file that repeated a receipt of the same day, and the stock doubled.
- **Cause.** The [ledger](bug-import-ledger-is-local.md) dated and expired its claims by the accept time of whichever node took the write.
- **Fix.** The ledger stores no time. The leader's sweep finds the claims whose versions are 7 days old on the store's monotonic clock, and commits the index of the first live one. Later claims still delete the expired records.
- **Cost.** One command whenever claims expire. A claim can last a sixteenth longer than 7 days, and the leader's downtime is not counted.
- **Tests.** `ImportClaimExpiryTest` and `ImportLedgerTest.wrongAcceptTimesExpireNoClaim`.
