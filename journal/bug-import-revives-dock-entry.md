# A site's import restored the entry of a cancelled booking

- **Found by** an independent tester (a model) of the fix in [bug-import-revives-holding.md](bug-import-revives-holding.md).
- **Symptom.** A cut site imported a dock's day, and headquarters cancelled a booking of it. The entry returned unlisted and blocked its slot, if the import was deferred or another of its entries had been booked meanwhile.
- **Cause.** `dock_rule` had its own check, which ignored `is_observed()` and compared only the number of added entries.
- **Fix.** It observes for each entry whether the record has it, and uses the check of the other rules.
- **Cost.** A site's import uploads one byte for each entry.
- **Why the checks missed it.** The test of deferral imported only a reservation.
- **Tests.** `ImportedHoldingTest.cancelledEntryDoesNotReturnInPlaceOfOneThatWasBookedMeanwhile` and `deferredImportThatAddsAnEntryIsListed`.
