# Foreground latency in a storm

**Problem.** No storm held the foreground limits. The guess was that site nodes were short of CPU, since they use 70 to 80% of all that a storm takes, and that hedging did too little.

**Method.** A temporary build logged every log sync, every main-loop task over 4 ms and every reply that waited over 12 ms. A script added the safepoint logs, each thread's run and run-queue time
from `/proc`, and the disk's counters, all for the interval of healing. The machine has 32 virtual CPUs and one virtual disk. Its host took between 11 and 216 CPU-seconds from a run,
so single runs show a direction at most. No run had a violation.

## The disk was the limit

With 24 sites, 30% of the CPU time was idle or waiting for I/O. A node's two log threads spent 22 to 29 s of a 31 s heal in syncs that took over 4 ms each, and a commit node 19 s.
That delayed acknowledgements, and it made admission shrink its budget, so it set the heal time too.

**Roofline.** The device completes about 28,000 requests a second. A sync was three: the records' page, the header's page with the sync mark, and a cache flush. 32 writers got
7,700 syncs a second with the mark, and 11,600 without. The 24 sites would ask for about 12,000 (calculated), and hedging raised the demand exactly when the queue was long:
the third nodes synced as often as the second.

| Change | Gain by itself |
| --- | --- |
| Records are written with `O_DSYNC`, and the mark is synced with every 17th group | Half as many syncs again, in the test of the device above. The price: after a power loss, damage to the last 17 groups looks like an older disk, where it was the last one |
| The hedge delay counts from twice the node's own sync time, and for each reply; batches are 100 ms apart | A connected site's third node syncs 10 to 35% as often as its first, where it was about 100% |
| Frames enter a site in groups while its disk is slow or it uploads a backlog (`FramePacer`) | A cut node syncs 10 to 25 groups a second. It was 32 on a smaller machine, whose drain is slower |

| All three, one run each | Before | After |
| --- | --- | --- |
| 5 of 12 sites: heal; acknowledgement, read and live verdict p99 | 8.5 s; 36, 24, 489 ms | 8.1 s; 25, 16, 307 ms |
| 10 of 24 sites. **The first run had ten times the host's interference**, and the second had four collector threads on commit nodes | 31.0 s; 186, 127, 791 ms | 20.5 s; 55, 37, 440 ms |

Not syncing frames at all was rejected: after a power loss at a cut site, tokens would name commits that no node has.

## What else replies waited for

| Cause | Change | Gain by itself |
| --- | --- | --- |
| When a site's third node held the uplink, it got writes in batches | The peer with the uplink gets them at once | Live verdict p99 before the links return: 64 to 73 ms in two runs with 12 sites. It had been 130 to 160 ms in four of five runs with 100 ms batches, and 100 ms with 50 ms batches |
| A thread that wakes on a busy CPU waits for the next 4 ms tick. Nice values do not help between processes in different sessions | Socket and log threads ask for a 0.4 ms slice, and compilers for 20 ms (`TimeSlices`). The fault proxy asks for the short one too | Set from outside, with nice 10 for background threads: acknowledgement p99 16 and 17 ms, against 25 ms without and 30 ms with long slices alone. **The last two runs had eight to ten times the host's interference**, so this is not established |
| Deleting a segment held the log's write lock, and a drain deletes eight | Deletions have their own lock | A cut node's longest tentative-log sync with 12 sites: 11 to 17 ms, from 14 to 92 ms |
| Closing a shared arena or a scratch file took up to 28 ms of the main loop | The store's thread does it | 1 to 6 ms of such steps for each node, from 9 to 49 ms |
| Building upload blocks was half of the uplink node's allocation | The buffer is sized once | Not measured apart |

An earlier test of short slices ([site-live-cost.md](site-live-cost.md)) found nothing. It left the proxy out, and the disk's queue may have hidden the rest.

## Result

**No storm holds all limits yet.** `bench storm --sites 12 --cut-sites 5 --backlog 400000`, alternating, without instrumentation. The builds also differ by the AOT cache
([cold-start.md](cold-start.md)) and by changes to the commit group.

| | `8c4f0a6` | `0c9a7c0` |
| --- | --- | --- |
| Time that the virtual CPUs waited for the host, s | 33, 1, 4 | 2, 5, 8 |
| Heal, s | 8.6, 6.3, 6.8 | 6.0, 6.0, 5.5 |
| Acknowledgement p99, ms; of 12 sites, those over 20 ms | 21, 26, 41; 5, 8, 11 | 19, 21, 25; **3, 1, 4** |
| Read p99, ms; sites over 20 ms | 14, 19, 27; 2, 2, 5 | 14, 14, 17; none |
| Live verdict p99, ms; of 7 sites, those over 150 ms | 220, 185, 183; all | 177, 185, 158; **6, 7, 3** |
| CPU-seconds of cut sites | 87, 70, 71 | 67, 62, 58 |

With 10 of 24 sites, one run of `7571afe` healed in 21.3 s with a p99 of 65, 43 and 317 ms. The figures before this work were 23.5 s with 65, 42 and 412 ms, so **the acknowledgements
of that storm did not improve**; the gain from 31 s above is mostly the host's. That storm still makes 24,000 disk requests a second, with the CPUs 70% busy.

Live verdict p99 is 65 ms until the links return, and 140 to 200 ms in each second afterwards. The sites' syncs then take 1 to 3 ms, so most of the difference is attributed to the commit group's queue. It was not traced.

**A loss that is not explained.** `bench steady --sites 1 --parts capacity`, alternating:

| | `8c4f0a6` | `0088e21` |
| --- | --- | --- |
| Single writes/s | 13,700; 15,700; 11,800 | 12,000; 14,400; 14,500 |
| Batched writes/s | 61,100; 62,900; 57,200 | **49,300; 57,500; 52,500** |

`6b6f2f5`, which has every change above but the block buffer, took 65,000 to 68,000 batched writes a second on another machine ([cold-start.md](cold-start.md)). The commits were not bisected.

## CPU time of a drain

It hardly changed: a cut node uses 10 to 12 µs per backlog write, against a roofline of 2 to 3 ([site-heal.md](site-heal.md)). Of its 4 to 5 s, the main loop has 1.3 to 2.7 with the live load,
the optimizing compiler 1.0 to 1.2, and the store's thread 0.6. The main loop's profile is flat, apart from 0.45 s of compression at the node with the uplink.

**Not built.** Nodes without clients could skip every rebase until the drain ends, and then discard their view. By estimate that saves an eighth of a storm's CPU time.
But a failover in mid-drain would find a view that is as old as the drain, and reads with a token would wait seconds for it.

## Finding where requests wait

A site node exports a histogram `oxbow_site_OPERATION_STAGE_seconds` for each of these stages:

| Operation | Stages, in order |
| --- | --- |
| `ack` | `accept`, `sync` (this node's disk), `peer` (the second disk) |
| `read` | `view` (the wait for the session token), `execute`, `durability` |
| `verdict` (a sample) | `upload`, `commit`, `sync`, `apply`, `publish` |

To see where the slowest 1% wait, divide the rate of `oxbow_site_slow_OPERATION_STAGE_microseconds_total` by the rate of `oxbow_site_slow_OPERATIONs_total`. `oxbow_site_loop_delay_seconds` shows the wait before the first stage.
