# One conflict changed every later pick of a cut site

- **Found by** a pilot (by a model) of release 0.6.0.
- **Symptom.** After one claim at headquarters, all 500 of a cut site's calls of `reserve_oldest_pallet` committed with the next call's pallet. `book_next_slot` and every procedure that takes the first record of a range read did the same.
- **Cause.** Each execution searched again.
- **Fix.** A call [keeps its choice](choices.md). `procedure test` has `cut` and `heal`, and fails on a verdict that differs from its prediction unless the test expects that.
- **Why the checks missed it.** The checker's model searched again too, and no check compared a committed result with its prediction.
- **Tests.** `ChoiceTest`, `SearchTest.foreignChangeAffectsOnlyTheReservationOfItsPallet`, `SearchTest.bookingKeepsItsPredictedSlotOrIsRejected`.
