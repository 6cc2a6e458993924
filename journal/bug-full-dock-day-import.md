# An import of a dock's day with many entries exceeded the execution limits

- **Found by** a review (by a model) of `dock_rule`. It was a regression of release 0.3.0.
- **Symptom.** `limit_exceeded`, and nothing changed. With short booking ids, the largest accepted day had 840 entries if it was new, and 500 if one entry was added. Release 0.2.0 accepted 1,440.
- **Cause.** One execution compared each entry with all others, and read the booking of each added or removed one. A day has up to 1,441 entries, and an execution reads 1,024 records.
- **Fix.** If the old and the new day have over 400 entries together, they are compared by the hour in which an entry starts. An entry can overlap only those of its hour and those that cross into another hour, of which a day has at most 25.
  Six rules take four hours each, so one reads at most 482 bookings. `dock_rule` checks a smaller day with the same steps, and makes the one observation for both sizes. No limit changed.
- **Failed attempt.** Four rules of six hours exceeded the steps when a full day of 128-byte ids replaced another, because an execution searches the records that it has read linearly.
- **Rejected.** Sets and a run for each entry in the engine would be new features of the language. Not reading the bookings would drop a check. Hours for every day would need a valid `start` in each stored entry, so a day that release 0.2.0 stored with a malformed one could not be repaired.
- **Cost.** Six more rules run for each imported day. A large day needs valid timestamps in all of its stored entries.
- **The day's bookings.** `booking_rule` scans the day for each booking. If all 1,440 entries had fractions of a second, it parsed each, and 1,000 bookings exceeded the rules' steps of one write.
  From write format 6 on, `overlapping` compares the whole seconds of timestamps with the same offset as text, and parses only ties. Imported entries with mixed offsets are still parsed, and count against the documented limit.
- **Why the checks missed it.** Only the procedures were tested with a full day.
- **Tests.** `DockTest.fullDayCanBeImported`. `LargeDockDayTest` creates, changes, replaces and deletes the costliest day, and compares random changes with a check of all pairs. Its `bookingsOfAFullDayWithFractionsOfASecondCanFollowIt` imports the bookings.
