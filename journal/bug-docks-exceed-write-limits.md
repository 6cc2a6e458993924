# Two large changes of docks no longer fit one write

- **Found by** a review (by a model) of the promises. Release 0.2.0 took both writes.
- **Symptom.** `set_docks` refused 501 to 1,000 docks. Deleting about 1,000 bookings of one dock's day in one write got `limit_exceeded`. Neither changed anything.
- **Cause.** A [search across midnight](bug-freight-limits-disagree.md) reads two records for each dock, and an execution could use 1,024. Finding a used record, and the earliest slot, also took quadratic steps.
  A rule rewrites the day for each deleted booking, and every rewrite counted towards the 32 MiB of a write's rules, although only the last is kept.
- **Fix.** A program of format 5 can use 2,048 records, finds them by hash beyond 32, and as a rule is charged only for a record's last value. Earlier programs keep their verdicts.
  `book_next_slot` finds the earliest start in groups. A cheaper filter cut the steps of 1,000 deletions with 36-byte ids from 19.0 to 13.8 million, and all 1,440 of a day take 28.5 of the 32 million.
- **Second fix.** Those steps still grew with the product of deletions and the day's bytes, so 1,440 deletions with 128-byte ids failed. The first deletion in a day now drops the entry of every booking for which `was_deleted` holds, and the others find nothing to rewrite.
- **Rejected.** Dropping every entry whose booking is absent: an entry whose booking does not exist yet must block its slot. One run of the rule with all changes: a rule cannot group them by day within its step limit without a keyed container.
- **Limit.** Each *moved* booking still rewrites its day, and counts towards the rules' limits.
- **Cost.** Program formats 5 and 6.
- **Why the checks missed it.** They had few docks, and deleted few bookings.
- **Tests.** `SearchTest.everyDockListCanBeSearchedAcrossMidnight`, `ProcedureTest.programOfAnEarlierFormatKeepsItsLimitOfRecords` and `LargeDockDayTest.bookingsOfAFullDayCanBeDeletedInOneWrite`.
  For the second fix, `bookingsOfAFullDayWithTheLongestIdsCanBeDeletedInOneWrite` and `deletionOfHalfADayKeepsTheOtherEntries`.
