# Why the storm became slower than with 0.1.0

`bench storm --sites 17 --cut-sites 7 --backlog 400000` on one 32-core machine healed in 15 to 16 s against 10 s, with an acknowledgement p99 of 118 to 522 ms against 30 ms
([site-pacing.md](site-pacing.md#the-storm-of-17-sites-a-miss-and-a-regression)). These were two regressions with separate causes.

Unless stated, a figure is of one run on an otherwise idle 32-core machine, with 8 or 10 s of warm-up. A script read each thread's `schedstat` and the device's counters at the start and
the end of the heal, and timed a synced write of 512 bytes every 10 ms.

## Latency: checkpoints during the drain

A view checkpoint is meant for an outage, which `ViewCheckpointer` recognized by a published prefix that had not moved for 1.5 s. But a draining node without clients publishes only every 2 to 4 s.
It then wrote and synced its whole view, and deleted the checkpoint at its next publication. Whether that happened depended on the phase of two timers, so one build had a p99 of 36 ms in one run and 212 ms in another.
The first of those runs led to the wrong conclusion that pacing the deletions had removed the stalls.

The fault showed when longer rebase intervals made it the rule. The checkpointer now follows the commit log, and `ViewCheckpointTest` drains with such intervals. Checkpoints during an outage, and so restarts, are unchanged.

| Build | Written in the heal, GB | Checkpoint threads, CPU s | Synced write p99, ms | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| `6a64ac9` | 4.2 | Under 4 | 61 | 7.8 | 212 |
| With longer rebase intervals, two runs | 6.7, 5.9 | 7.8, 8.3 | 27, 33 | 16, 25 | 61, 99 |
| Also following the commit log, two runs; the first on a contended host | 4.0, 3.8 | Under 3 | 13, 9 | 9.6, 5.2 | 54, 23 |

The second run of each pair also had the huge pages below. Without any checkpoints, the heal wrote 3.8 GB.

## Heal time: the machine's CPUs

The CPUs are 80 to 85% busy during the heal, so it lasts as long as the sum of all processes' work. The 17 sites' live load takes about 9 cores however long the heal is, which amplifies any other cost.
At `eea7313` the members used 122 CPU-seconds against 55 with 0.1.0, for [hints](prepared-blocks.md) and the write log. Their optimizing compiler, the earlier suspect, used 8.

| Variant of `eea7313` | Heal, s | Members, CPU s |
| --- | --- | --- |
| Defaults | 15.6 | 122 |
| Preparers at normal priority | 17.6 | 124 |
| No hints | 20.9 | 157 |
| `admission.min_pipeline_bytes` of 4 MiB | 16.5 | 128 |
| The members' optimizing compiler at low priority | 15.5 | 122 |
| No checkpoints, preparers at normal priority and a pipeline of 2 MiB | 15.1 | 116 |

The sites' profile is flat: compilers 22%, rebases 20%, applying frames 10%, log syncs 7%, flushes and compaction 4%. Most of the rest serves live requests.

| Change at the sites | Effect, summed over the 51 site nodes |
| --- | --- |
| A rebase waits nine times as long as the previous one's replays took. The rule had assumed 5 µs a replay; in a spilled tail one takes 15, since it loads pages | Replays fell from 1.9 to 0.95 million, and the main loops from 125 to 112 CPU-seconds |
| A batch's effects enter the memtable in key order | The store threads fell from 25.8 to 24.2 CPU-seconds, in the same pair of runs |
| Huge pages for the view's cache, through `madvise`; not kept | The main loops used 10% less, relative to the members, in two pairs of runs, but so did the log threads, which it cannot affect. `bench replay` and a pinned warehouse storm showed no gain |

Moving the leader watch to the tick changed the simulator's timing, and showed that two nodes whose uplink claims crossed both sent their first blocks, in 3 of 80 seeds.
The upload now waits for the claim as the subscription does, and all 80 pass.

## One core a node

`bench storm --workload warehouse --records 80000 --sites 1 --cut-sites 1 --backlog 400000`, with each site node pinned to one core, and two such runs side by side:

| Threads at low priority | Heal, s | Ack p99, ms | Ack p99 of the median second, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| The optimizing compiler only | 9.1 | 51 | 21 | 20 |
| Also compaction, at nice 19; two runs | 9.6, 9.6 | 103, 71 | 23, 19 | 53, 28 |
| Also flushes and the store loop, at nice 10 | 9.7 | 19 | 10 | 17 |

Live verdicts pass the store loop too, so only batches of 32 KiB or more go to a thread at low priority. Compaction runs at nice 10, since at 19 a saturated core would leave it 1.5%.

Each of those runs has one or two seconds with a p99 of 60 to 150 ms. The collector's log of a similar run shows two kinds of long pause, and neither is removed:

- A drain promotes about 35 MB of batches, which can bring on `HeapLimiter`'s full collection. That takes 50 to 75 ms.
- A young collection takes 1 to 3 ms, but often 10 to 19 ms when the old generation grows. The likely cause is the fault of a new huge page.
