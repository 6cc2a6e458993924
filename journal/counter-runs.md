# Why a healing warehouse replayed its whole tail

In the fleet's storm, a node replayed a median of 350,000 of its 400,000 writes ([fleet-warehouse.md](fleet-warehouse.md#at-once)).

## Cause

A temporary program ran the real view and executor on a warehouse's tail, with the changes of a 190 s outage and then one rebase a second. Each second brought two receipts of headquarters,
30 writes in the region and 400 in `global`. With 400,000 writes and 70 rebases, it replayed 255,115. With half of that tail and 40 rebases, the replays were:

| Replays | Count | Share |
| --- | --- | --- |
| The site's own stock, with the same prediction | 75,941 | 86% |
| Shared stock, with the same prediction | 6,085 | 7% |
| Others, half of them moves of shared pallets | 6,093 | 7% |

So no rebase replayed the tail, and the shared partitions were not the main cause. A receipt of headquarters, or a transfer whose outcome changes, alters a popular SKU's counter for thousands of later writes.
That happened in nearly every rebase. [Shifts](hot-keys.md) did not apply, because only a key that dominates the tail was traced.

## Options

| Option | Outcome |
| --- | --- |
| Fewer rebases | Not built. It makes the view staler, and the first rebase alone replayed a tenth of the tail |
| Replay on demand, when a record is read | Not built. A replay can write other keys, so any read may need all of them |
| Trace every counter, and shift write by write | Not built alone. It loads and dirties as many pages as the replays did, and those were their main cost in the fleet |
| One offset for each key | Not built. A write that spans partitions changes a counter in mid-chain, and cannot always be shifted |
| Lazy sums in the chain's treap | Not built. Each append would update a path to the root |
| **Runs of up to 64 writes with one range and one pending shift** | Chosen. A write that runs again leaves its run, and splits it |

## Result

The same program, 400,000 writes. CPU times are of single runs side by side, on an overloaded machine.

| Variant | Executions | Shifts of runs | Pages loaded | CPU s of the rebases | CPU µs of an append |
| --- | --- | --- | --- | --- | --- |
| Before | 255,115 | 0 | 79,800 | 4.7 | 14.8 |
| Runs | 22,870 | 34,482 | 32,100 | 2.8 | **17.5** |
| Runs of up to 512 | 22,875 | 32,117 | 30,500 | 2.6 | 15.6 |
| That, and a write may narrow a run's range to 8 in place of 32 | 22,948 | 31,521 | | | |

Longer runs gain little, and make a split slower. Two thirds of the remaining shifts are of one or two writes on shared stock, because a write that spans partitions has a range for only one of its two counters.
Of the remaining executions, a third move shared pallets, and most of those change their prediction.
