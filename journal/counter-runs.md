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

With 70 rebases, executions and shifts together are 14% of the tail. The whole fleet's storm has not been repeated.

On real processes, with [the command in performance.md](../docs/reference/performance.md#one-warehouse-site), one run each on four shared cores:

| | Replays of a node | Heal, s | CPU s of the cut site |
| --- | --- | --- | --- |
| Before | 64,000 | 37.9 | 31.0 |
| Runs and [catalog filters](bug-catalog-change-stalls-drain.md) | 10,400 | 38.3 | **33.7** |
| Before, with a recall of one pallet | 345,900 | 43.9 | 43.2 |
| After, with that recall | 9,700 | 36.0 | 33.0 |

So without a recall, these runs show no gain in time. The uplink limited them, and the builds differ in other changes too. With the recall, the site's backlog first fell between 9 and 12 s after the link returned, and then every 3 to 6 s.

## The hot key's regression

`bench replay --shape hot-key` had been 6 s stale since receipts began to count themselves in `addition_count`. The benchmark's stock starts without that field, as imported stock may.
The first receipt added it, which no shift could express, so the whole tail ran again. A run now knows that its writes only copy an absent total, and can gain it.
The staleness fell from 6.1 s to between 0.44 and 0.67 s. The last 1% of the tail still runs in each rebase, because its conflicts name the counter.

## Still open: a disjoint tail of 4,000,000

It takes 26 to 29 times the CPU time of 400,000, against a limit of 12, and no write is replayed. Its view has 3.3 GB and a cache of 418 MB. One run loaded 1,444,000 pages, seven times the view's size.
Reading and writing those was the largest item of its profile, followed by `HashIndex.find`. Which accesses load the pages was not found.
It has no expected failure: tests do not assert speed, and a count of page loads with a small cache was not tried.

## Checks

Seeds 1 to 68 passed, the first 40 before the absent total was added. They compared 27,336 views with the oracle, 2,923 of them after a shift.
The oracle caught the planted bugs `shift-a-counter-twice` and `new-index-replays-no-write` in seed 2, and `recall-replays-no-write` in seed 7.
