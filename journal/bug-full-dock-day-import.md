# An import of a dock's day with many entries exceeds the execution limits

This bug is open. It is a regression of release 0.3.0.

- **Found by** a review (by a model) of `dock_rule`.
- **Symptom.** `limit_exceeded`, and nothing changes. With short booking ids and sizes in steps of 20, the largest accepted day had 840 entries if it was new, and 500 if one entry was added. The pack of release 0.2.0 took 1,440 in both cases.
- **Cause.** Release 0.2.0 checked only the removed entries. The rule now also compares each entry with all others, which is quadratic, and reads the booking of each added one.
- **Why it is open.** No fix was built. Expressions have no sets or sorting, so the comparisons would need buckets by hour. A new full day would still read 1,440 bookings, and an execution may read 1,024. Without these checks an import can book a slot twice.
  Load such a day with `oxbow import --procedure book_dock`.
- **Why the checks missed it.** Only the procedures were tested with a full day.
- **Test.** `DockTest.fullDayCanBeImported`, an expected failure.
