# A model of the physical goods

The checker's freight model restates the procedures' rules, so it shares their mistakes. `PhysicalGoodsTest` knows only where each pallet and unit really is. Its workers act on the answers that they get, mistype and repeat scans, and go on during cuts, recalls and reverts.

## From the engine to nodes

The first version ran the executor alone. It dropped a refused scan itself and applied reverts itself, so it could not fail for binding conflicts or for a revert's plan. It now runs one commit node and three sites of one node in the simulation, with default settings and the default conflict policy.

A seed takes about 1 s of CPU time, against 55 ms before. Much of that links the procedures, which the plan of each revert replays, so the test registers no dock procedure. The suite runs 100 seeds, and `-Doxbow.seeds=1000` runs more.

| Added | Why a fault went unseen without it |
| --- | --- |
| A scan that was answered no must be rejected, and a granted one that is rejected must be listed | Any rejection excused its pallet |
| A site that can know of a restriction must answer no | Without `handover_guard`, the audit still lists the shipment |
| Each restricted pallet gets a last attempt to ship it | A lost recall showed only if a worker happened to try |
| Units and bays are compared after each step | A later count or move hid a wrong revert |
| A pallet moves out and back before a revert, and at the same moment | Only equal values with a later version need the history checks |
| `revert --after` is repeated | It was not modelled |
| A wrong receipt has 40 units | With 900, a wrong revert failed for lack of stock |
| Each visit has a bay of its own | A correction that replaced the receipt of a return changed only the location |

## 1,000 seeds

Seeds 1 to 1,000 pass. They check the location of 3,575 of 5,000 pallets, the units of 2,856 of 3,000 SKUs, and 912 of 1,000 bays. The others end with a listed write, a refused receipt or an uncorrected mistake.

The model found no new fault of the store. Three seeds failed at first through the test's own faults: in seed 79 a scheduled heal ended a later cut, and in seeds 792 and 852 a worker's answer arrived after the next move.

## Each fix taken out

Each row is a build with that one change, run from seed 1 until the test failed. The unchanged build passes those seeds.

| Area | Taken out | First failing seed | What the model finds |
| --- | --- | --- | --- |
| Binding conflicts | The default policy is `submit` | 1 | A refused scan takes effect |
| | The commit group ignores a binding reason | 1 | The same |
| Recalls | `pallet_guard`, for a record | 1 | A restricted pallet leaves unlisted |
| | `title_guard`, for a title | 8 | The same |
| | `handover_guard`, for a leg | 13 | A site that knows grants a shipment |
| | `handover_audit`, for a provisional record's shipment | 6 | A restricted pallet leaves unlisted |
| | `handover_audit`, when the title passes | 22 | The same |
| | `retained_restrictions` | 5 | The same |
| | A second quarantine's `additions` | 8 | The same |
| Single titles | `pallet_audit` | 1 | An unlisted second pallet passes a restriction |
| | Its check of titles in transit | 2 | Two titles |
| | `received_pallet/` | 2 | A record without a title |
| | The title follows a corrected receipt | 1 | A title in the wrong partition |
| | `replaced_ids` | 22 | A restricted pallet leaves unlisted |
| | `keeps_receipt` | 27 | A wrong bay |
| Late attributes | The observed digest | 2 | Attributes are overwritten |
| Reverts | `pick_inverse` compares the count | 6 | Wrong units |
| | `stock_inverse` compares the count | 1 | Wrong units |
| | A count observes `undo~SKU` | 6 | Wrong units |
| | `LaterChanges` | 2 | A wrong bay |
| | `checked_csn` | 1 | A wrong bay |
| | A repeated `--after` ends with its first run | 3 | Wrong units |

## What it does not check

- The clients' and the HTTP parser's own defaults. It takes the policy from `ConflictPolicy.parse`. The clients' tests and `WriteApiTest` cover those.
- The stored keys of a call with a fallback pallet, since its workers name one pallet. `QuarantineTest` covers them.
- Retries, deferred answers and failed nodes, which the simulator's other runs cover.
- A correction that commits before its title leaves a provisional record at the hub. The model excuses that record, since the write is listed as `receipt_corrected`. Without the excuse, seeds 38, 62 and 83 failed.
