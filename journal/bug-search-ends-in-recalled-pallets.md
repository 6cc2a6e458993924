# `reserve_oldest_pallet` finds no pallet behind 1,000 recalled ones

This bug is open, since [its only fix is a feature](limits.md#the-only-fix-is-a-feature). An independent reader (a model) agrees.

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** The call is rejected although a good pallet exists. The same happens behind 256 provisional ones. A claim by id works meanwhile.
- **Cause.** A look-up returns at most 1,000 records, and a procedure cannot loop.
- **Test.** `QuarantineTest.oldestPalletIsFoundBehind1000RecalledOnes` is an expected failure.

## Why the fix is a feature

One execution reads a bounded number of records. A recall selects by fields that the application defines, and placing it changes no pallet and no index entry. So after a recall, two states that differ only in the lot of one unread pallet look alike, and need different answers. Only stored state that is ordered by the restrictions tells them apart, and building that takes work for each recalled pallet.

| Design | Why it is no fix |
| --- | --- |
| Pages of `lookup_range` in the procedure | A write may use 2,048 records, so the limit doubles |
| A look-up that skips restricted records in the engine | The steps end it at about 15,000 |
| The same without a limit on steps | A call at headquarters would hold the serial executor for as long as the recall is large, and a batch has 1,000 calls |
| The call sets aside the pallets that it has skipped | A rejected call has no effects. A lifting would have to bring them all back |
| An index that leaves out the field `quarantine` | It covers no recall, which is how 1,000 pallets come to be restricted |
| The newest pallet as a fallback | It is a wrong answer where the present one is a refusal |
| **An index of unrestricted records, which a background job updates for each recall and lifting** | It is the fix, and a feature |

None of these was built.
