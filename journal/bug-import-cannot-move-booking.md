# oxbow import could not move a booking

- **Found by** an independent tester (a model) of the fixes for imports. It was a regression of release 0.3.0.
- **Symptom.** A file that changed a booking's time and its day's entry was rejected with `dock_entry_missing`. The same two rows committed as one `put_records`.
  Release 0.5.0 fixed that only for a small edit of a whole-record export.
- **Cause.** The import sends days and bookings in separate writes, and each alone breaks a rule.
- **Fix.** Before an import's first chunk, `BookingMoves` compares the file's days with the stored ones. Moved bookings that share days go into one write with those days, and the chunks then find these rows as they are.
  The rules delete a day that a move empties, which would stop its versioned row, so that row is sent again afterwards.
- **Rejected.** Other chunks would give the import another id, so one that an earlier release began or finished would repeat its rows. Nor does a file say where a booking was, so no order of chunks that depends on the file alone works.
- **What stays.** Moves that share days must fit one write. An import that has already sent a chunk moves nothing, so one that an earlier release stopped needs `--run` with a new name.
- **Cost.** An import with bookings scans those partitions' days once, and writes the moved rows twice.
- **Why the checks missed it.** They imported only new bookings from files.
- **Tests.** `BookingImportTest` and `ChunkerTest.editedBookingIsSentWithItsDay`.
