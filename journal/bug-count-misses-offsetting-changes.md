# A count was not listed if the changes that its node missed added up to 0

- **Found by** an independent tester (a model) of the fix in [bug-count-misses-unseen-change.md](bug-count-misses-unseen-change.md).
- **Symptom.** The stock is 10. A receipt of 4 and a reservation of 4 commit, and an isolated node that has seen neither accepts a count of 14. Then 14 units were available and 4 reserved, and nothing was listed.
- **Cause.** The count compared `available` with the value that it observed. A procedure sees values and no versions, so it cannot tell a record that returned to its value from an unchanged one.
- **First attempt.** Such changes include an addition, so a running total in the stock record reveals them. But another site's receipt then changed two fields, and a tail of reservations could no longer be
  shifted: `HotKeyDrainTest` executed 84,233 writes, against its bound of 40,400.
- **Fix.** The record has `addition_count`, which a count observes and removes. The replay now [shifts a second field](../docs/internals/replay.md#counters) if an execution only adds to it, and that test passes unchanged.
- **Rejected.** The record's version also changes with the site's own pending writes, so it would list every count behind one. A second record for each SKU would show in scans and exports, and end the shifts of receipts.
- **Cost.** Stock records are about 16 bytes larger, and programs see the field. The first addition after a count makes a tail on that record run again once. A counter's range is 2^25 instead of 2^28.
  The view checkpoint has version 2, so the first start after the upgrade replays the tail. Pending additions of a superseded version are not counted.
- **Why the checks missed it.** The checker's model takes a count's difference from its verdict.
- **Tests.** `CountTest.countIsListedIfItsNodeMissedChangesWhoseSumIsZero` and `onlyTheFirstImportBehindUnseenOffsettingChangesIsListed`, `CounterRangeTest.totalIsASecondSumThatNothingElseUses` and `CounterShifterTest`.
