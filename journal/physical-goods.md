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

## What it does not check

- The clients' and the HTTP parser's own defaults. It takes the policy from `ConflictPolicy.parse`. The clients' tests and `WriteApiTest` cover those.
- Retries, deferred answers and failed nodes, which the simulator's other runs cover.
- A correction that commits before its title leaves a provisional record at the hub. The model excuses that record, since the write is listed as `receipt_corrected`. Without the excuse, seeds 38, 62 and 83 failed.
