# A call keeps its choice

**Problem.** A cut site made 500 calls of `reserve_oldest_pallet` while headquarters claimed the oldest pallet. Each call searched again at its commit, and took the pallet of the next one.
All 500 committed with another pallet than their worker had taken. The documented queue example and a user's first-expired-first-out procedure had the same fault. `observe` could
avoid it, but nothing told an author so, and a unit test could not show it.

## Options

| Option | One claim | One older pallet arrives | Why not |
| --- | --- | --- | --- |
| Search again, as before | 500 results change | 500 results change | The fault |
| Reject a call whose result differs from its prediction | 1 rejection | 500 rejections | Every call would now find the older pallet |
| Store what each range read returned, and return that again | 1 rejection | No change | It hides phantoms, so a uniqueness check or a count would commit a wrong state |
| Reject a call that writes other keys than predicted | 1 rejection | 500 rejections | It also rejects "delete a line, and close the order if that was the last" |
| Prefer the predicted pallet, or else take the next free one | 500 results change | No change | The next free one is the next call's |
| Rewrite the two freight procedures with `observe` | 1 rejection | No change | Users' procedures keep the fault. A supervisor's retry reuses observations, so it would ask for the lost pallet again |
| **Store the selected records; run again with those first; otherwise reject** | 1 rejection | No change | Chosen, as the default |
| **`choose`: store one value** | 1 rejection | No change | Chosen, for selections that are not the first records of a range |

The counts of the rejected options follow from their rules; only the first and the chosen ones were run.

## Decisions

- **The true order runs first.** My first design always put the predicted records first. That defeats a check such as "no earlier job is waiting", and changes a procedure that takes the last record of
  a list even without a conflict. Now the preference applies only after an execution has succeeded with an unpredicted record. It reorders a range and never hides or invents a record, so tests of emptiness and counts stay right.
- **A third run hides the other records.** A tester's best-fit and last-in-first-out procedures rank the records themselves, so one added record got 20 of 20 calls rejected. Hiding can falsify a stored count, so that run counts only if
  it has as many effects as the run on the true range, and every new value in their common records comes from the selected one. A procedure that fails this test still has its calls rejected, and needs `choose`.
- **What counts as selected** is inferred from the effects, since values have no provenance in the frame. My first rule, a changed key that ends with the id, missed `use/ID/DATE` and `label/BARCODE`. If the inference misses, the call selects again, and its verdict says that it changed. `choose` is the exact form.
- **A call on a whole range selects nothing**, so it takes new records. The last pallet of a range looks the same, so a range in which no predicted record remains counts as lost.
- **The write's version enables the default, not the program's.** Procedures that are already registered get it when the upgrade is finalized. Calls that were accepted before have no stored choice, and run as they did.
- **The choice is not an observation.** It is stored only with a predicted success, and a supervisor's retry makes a new one.
- **Fallbacks over `alternatives` stay.** There the caller has named every acceptable pallet or slot, and trying the next is what a merge procedure is for. The verdict says that it changed.
- **`reserve_oldest_pallet` uses `choose`**, although it has range reads: it compares candidates of several ranges by time, so an order of the lists would not keep its choice.

## Cost

Two connected sites, or two nodes of one site, that reserve one SKU within a replication delay now get one rejection where they got two pallets. The loser had been told the wrong pallet.

Tests: `ChoiceTest`, `SearchTest`, `OfflineProcedureCommandsTest.testOfACutSiteShowsACallThatSelectsAgain`.
