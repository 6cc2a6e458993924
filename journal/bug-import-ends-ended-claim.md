# A site's import that ended a claim reverted a committed move

- **Found by** an independent tester (a model) of the fix in [bug-import-revives-holding.md](bug-import-revives-holding.md).
- **Symptom.** A cut site imported a held pallet as free. Headquarters moved and released it. The import put it back at its old location, unlisted.
- **Cause.** `pallet_rule` compared its observation only if the pallet was held before or after the import's commit.
- **Fix.** It also does so if the site saw the pallet held. The rules of reservations and bookings already compared on every change.
- **Cost.** None.
- **Why the checks missed it.** Their concurrent changes all left the pallet held.
- **Test.** `ImportedHoldingTest.importThatEndsAnEndedClaimDoesNotRevertItsMove`.
