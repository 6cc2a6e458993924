# The checker named the wrong day of an overnight booking

**How it showed.** Seeds 2001 and 2089 at f5d0f124, and seed 33 at b09cb964, failed `SerialExecution` for `book_next_slot`. The first two had run a recovery, which was the first suspect. Seed 33 had not.

**Cause.** The store was right, and the checker's model was wrong. In all four violations, the booking in the way spanned midnight, so two day records listed it. The rejection named the second day, as it must when the
call's chosen slot starts after midnight: seed 33 had predicted 00:00 to 01:30. The model does not know the chosen slot. It used the interval of the booking in the way instead, and so named the first day. Nothing else in the verdicts differed.

**Fix.** `DockModel.clipToReportedDay`, in 65d7256d. With only that change applied to f5d0f124, seeds 2001 and 2089 pass, and their trace hashes are the same as in the failing runs.

**Test.** `FreightModelTest.aChosenSlotConflictsWithABookingAcrossMidnightOnTheReportedDay`.
