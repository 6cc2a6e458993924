# A count is not listed if the changes that its node missed add up to 0

This bug is open.

- **Found by** an independent tester (a model) of the fix in [bug-count-misses-unseen-change.md](bug-count-misses-unseen-change.md).
- **Symptom.** The stock is 10. A receipt of 4 and a reservation of 4 commit, and an isolated node that has seen neither accepts a count of 14. Then 14 units are available and 4 reserved.
  The result is the documented one, but the count should be listed as `concurrent_count`, as it is with a reservation of 3.
- **Cause.** The count compares `available` with the value that it observed. A procedure sees values and no versions, so it cannot tell a record that returned to its value from an unchanged one.
- **Attempt.** Such changes include an addition, so a running total of the additions in the stock record would reveal them. Another site's receipt then changes two fields, and a tail of reservations can no longer be
  shifted: `HotKeyDrainTest` executed 84,233 writes, against its bound of 40,400. That brings back the repeated execution of a long tail on a hot record.
- **Not tried.** The total could be a second record for each SKU, which reservations do not read. Scans, exports and the change feed would show it to existing programs, and a tail of receipts would lose its shifts.
- **Test.** `CountTest.countIsListedIfItsNodeMissedChangesWhoseSumIsZero`, an expected failure.
