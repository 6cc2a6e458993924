# Two large changes of docks no longer fit one write

This bug is open.

- **Found by** a review (by a model) of the promises. Release 0.2.0 took both writes.
- **Symptom.** `set_docks` refuses 501 to 1,000 docks. Deleting about 1,000 bookings of one dock's day in one write gets `limit_exceeded`. Neither changes anything.
- **Cause.** One execution may access 1,024 records. A [search across midnight](bug-freight-limits-disagree.md) reads two for each dock, so a longer list would break `book_next_slot`.
  A rule cannot read all deleted bookings to [free their slots at once](import-limits.md#deleting-many-bookings-of-one-day), so it rewrites the day for each, which exceeds the 32 MiB of a write's rules.
- **Left to try.** No fix was built. The limits decide verdicts, so higher ones need a new command version. Within them, a dock's day could repeat the next day's entries, so that a search reads one record for each dock.
  That changes every stored day, and would make a deletion costlier.
- **Tests.** `SearchTest.partitionCanListAThousandDocks` and `LargeDockDayTest.bookingsOfAFullDayCanBeDeletedInOneWrite`, which are expected to fail.
