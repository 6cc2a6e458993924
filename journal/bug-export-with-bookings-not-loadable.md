# An export with a booking could not be loaded elsewhere

- **Found by** an independent tester (a model) of the freight rules, in the [fix of the import rules](bug-import-breaks-freight-invariants.md). No release had it.
- **Symptom.** An import of one partition's export into another stopped at the dock's day, and no rerun could succeed.
- **Cause.** `oxbow import` sends days before bookings, since a booking needs its entries. The new `dock_rule` required the opposite too.
- **Fix.** A day may again gain the entry of a booking that does not exist yet. It must overlap no other entry, and it blocks its slot, so no slot is held twice between the two steps.
- **Rejected.** Bookings over midnight chain a dock's days together, so a booking and its days do not always fit into one write. Sending the bookings first would renumber the chunks of an interrupted import.
- **Cost.** If the booking never follows, the slot stays blocked until an import drops the entry.
- **Why the checks missed it.** The rule tests imported a day and its booking in one write.
- **Test.** `ImportRuleTest.dayMayPrecedeItsBookingAndBlocksTheSlotMeanwhile`. `ImportInvariantTest` allows exactly the entries that an import stored in this way.
