# `reserve_oldest_pallet` finds no pallet behind 1,000 recalled ones

This bug is open, since [its only fix is a feature](limits.md#the-only-fix-is-a-feature).

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** The call is rejected although a good pallet exists. The same happens behind 256 provisional ones.
- **Cause.** A look-up returns at most 1,000 records, and a procedure cannot loop.
- **The fix that it needs.** An index that leaves out restricted records. A range read that skips them would only move the limit. A claim by id works meanwhile.
- **Test.** `QuarantineTest.oldestPalletIsFoundBehind1000RecalledOnes` is an expected failure.
