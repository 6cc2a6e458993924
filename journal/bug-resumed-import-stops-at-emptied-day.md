# An import of booking moves could not resume after a rejected move

- **Found by** an independent tester (a model) of the freight fixes. It was a regression of [the fix for moved bookings](bug-import-cannot-move-booking.md), in no release.
- **Symptom.** One move committed and emptied its day, and another was rejected. Each later run stopped with `dock/D1/2027-03-01 was deleted after it was read`.
- **Cause.** The rules delete a day that a move empties. The import stored that row again only if the same run had sent the move.
- **Fix.** After the moves, `BookingMoves` also stores each versioned row of an absent day that has no entries and no other field.
  The new test of a cancelled booking showed that its move had left an entry in the new day, which blocked the slot. A versioned booking now always goes into one write with its changed days, which is then rejected whole.
- **Cost.** Such an empty row no longer stops an import with bookings if another write has deleted its day.
- **Why the checks missed it.** No test resumed an import between its moves.
- **Tests.** `BookingImportTest.importResumesAfterAMoveHasDeletedTheDayThatItEmptied` and `moveOfACancelledBookingBlocksNoSlot`.
