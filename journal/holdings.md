# Acting on the holding that a site saw

## The problem

A cut site picked reservation SO-1 of 5 RED. Headquarters reused the id for 5 BLUE, and after the heal the pick consumed BLUE. Its result equalled its
prediction, so it was no exception. Any site could also release another's holding, a late `create_pallet` duplicated a pallet that had moved away,
and a receipt that crossed a count was added twice. The checker passed all of this, because its model copied the procedures.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What identifies a holding? | A 48-bit hash of its write's id. It is the same while tentative, and exact in JavaScript | Its value: a reservation of 5 can commit as 3. Its CSN: a tentative holding has none |
| When does a node observe? | In the write's first execution, which has no prediction yet | A separate pass, which reads every record twice |
| What does headquarters observe? | The state at the write's CSN | The accepting member's state: a batch that receives and then counts would count against the stock before the receipt |
| How do imports and pending old versions keep the invariants? | Record rules, which are procedures for a key prefix | Freight code in the store. Rejecting all old writes, which sites had acknowledged |
| Where are similar names refused? | At accept, and only in arguments that create a name | In execution: the JDK's Unicode tables would decide verdicts. Normalizing: records under other forms would become unreachable |
| Which pallet does a release with alternatives mean? | The one whose claim had the same ids; otherwise it is rejected | The first one held, which was the fault. The only one held: after a rejected claim, that is an earlier claim's pallet |
| What are the holder's fields called? | `holder_site`, `holder_principal` | `site`, which imported pallets may already have |

## What it costs

| Figure | 0.1.0 | Now |
| --- | --- | --- |
| Upload bytes a write (`bench commit --workload standard --sites 4 --writes 400000 --seed 1`) | 22.1 | 25.9 |
| Feed bytes a write, in those runs | 27.1 | 30.4 to 31.0 |
| Rejected writes, in those runs | 1.2% | 1.2% |
| `ExecutorBenchmark`, best ns a write in three alternating runs on a loaded machine | 1093, 957, 795 | 1710, 1316, 1170 |

The executor is about 40% slower. That was not profiled. Each execution copies a larger constant pool and validates the stored observations, and holdings are larger.

## The checks

The model cannot know what a site saw, so it follows the store's verdict where the rules depend on that. `GoodsCheck` covers the gap without a model.
Its check of picks needs no hash and no CSN: a site cannot have seen a reservation that was first sent after the pick was predicted to succeed.
Only headquarters makes holdings that other sites may use, so the simulator gained a supervisor there.

| Planted bug | Fault in the model too | Seed | Caught by |
| --- | --- | --- | --- |
| `pick-any-holding-with-the-id` | Yes | 1 | The pick consumed a later reservation |
| `create-moved-pallet-again` | Yes | 2 | A pallet that one partition created had two holders |
| `release-loses-units` | Yes | 1 | 71 units were stored, and 86 expected |
| `any-site-changes-a-holding` | No | 1 | The model |

## Mistakes

- The site rebuilt an execution to add a virtual effect, and dropped its observations. So a write that was predicted as a conflict was logged without them.
  The pack's tests run the executor alone and passed; `CutSiteHoldingTest` now goes through a site.
- The model first took a roaming client's claim for the releasing site's own, and reported a correct `ambiguous_release` as a violation.
