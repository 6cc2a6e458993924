# oxbow import cannot always move a booking

This bug is partly open. It is a regression of release 0.3.0.

- **Found by** an independent tester (a model) of the fixes for imports.
- **Symptom.** A file that changes a booking's time and its day's entry is rejected with `dock_entry_missing`. The same two rows commit as one `put_records`.
- **Cause.** The import sends days and bookings in separate writes, and each alone breaks a rule.
- **Fix.** The edited rows of a whole-record export go into one write, if they have a booking and a day and the import has filled no chunk.
- **What is open.** A larger edit, a file of `--fields` or without versions, and `--overwrite`. Joining those changes their chunks and so their ids, and an import that an earlier release began or finished would repeat its rows.
  `--procedure reschedule_booking` moves any number of bookings.
- **Cost.** Such a small edit has a new id, so it runs again if an earlier release has run it. Its rows with versions are then skipped or stop it.
- **Why the checks missed it.** They imported only new bookings from files.
- **Tests.** `ChunkerTest.editedBookingIsSentWithItsDay`. `bookingWithoutAVersionIsSentWithItsDay` is an expected failure.
