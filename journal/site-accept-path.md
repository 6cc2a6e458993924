# The accept path of a site node

**Problem.** One site took 12,000 to 14,500 single and 49,000 to 58,000 batched writes a second, against targets of 20,000 and 200,000, and the accept path had since gained checks.
A connected node held 181 MB against 150, a warehouse tail 416 to 510 against 400, and the drain of 12,000,000 writes had filled its disk. [site-capacity.md](site-capacity.md) and
[site-pacing.md](site-pacing.md) have the earlier attempts.

Unless stated, figures are from 8-core virtual machines that ran all nodes and the driver. Their hosts are shared: one build's rate varied by 15% between minutes on one machine, and its
latency by three times. No run had a violation.

## Capacity

### Roofline

| Resource | Single writes | Batched writes |
| --- | --- | --- |
| The target's budget for a write on the main loop | 50 µs | 5 µs |
| The loop's CPU time for a write, at the start | 71 to 79 µs | 17 µs, and 4.7 µs stopped by the collector |
| The part that must be serial: execution without store reads, the view's append, the rebase | 20 µs: 50,000 a second | 7.5 µs: **133,000 a second** |
| Socket calls | 14 µs | 0.5 µs |
| The driver | 0.7 to 1.1 cores on four loops | 0.25 cores |
| A peer's main loop | 0.3 cores | 0.5 cores: **90,000 a second**, beyond which its view lags |
| The uplink | 48,000 verdicts a second | **125,000** uploads a second |

So the server limits, not the driver. Three separate limits lie below 200,000: reaching it needs parallel execution at all three nodes, and then only grows the tail. The busiest site needs 1,070 writes a second.

### Profile

Percent of the accepting node's main loop, by async-profiler. No method has over 3% itself.

| | Single | Batched |
| --- | --- | --- |
| Socket calls, HTTP and tokens | 33 | 5 |
| JSON | 6 | 4; parsing is on a worker |
| Validation | 4 | 12 |
| Execution | 9 | 27 |
| Store reads | 13 | 13 |
| The view's append and the rebase | 10 | 19 |
| Compressing uploads | 3 | 4 |

A batched write allocated about 9 KB. Young collections spent two thirds of their time copying the batches in flight, of about 11 objects a write.

### Each change

Each row is against the previous one, or against the last adopted one, in alternating runs of `bench steady --sites 1 --parts capacity`, in thousands of writes a second.

| Change | Single, before | After | Batched, before | After | Decision |
| --- | --- | --- | --- | --- | --- |
| Buffers of the exact size; JSON values encoded into one buffer | 10.0, 11.4 | 11.3, 12.0 | 42.8, 44.4 | 47.0, 41.9 | Adopted. The rate is within the noise |
| Shared names and empty lists in a batch: 6 objects a write | 11.7, 10.0 | 10.1, 11.3 | 42.8, 36.9 | 47.6, 49.5 | Adopted |
| A cache of the values that the last frames changed (`RecentValues`) | 10.1, 11.3 | 11.5, 15.5 | 47.6, 49.5 | 48.6, 51.9 | Adopted, for 2.3 MB |
| Sockets and the HTTP codec on a thread of their own | 13.1, 12.6 | 12.6, 12.4 | 54.2, 48.6 | 51.1, 46.1 | No |
| Two parsed batches in place of three | 12.7, 13.5, 11.9 | 12.9, 12.0, 12.7 | 49.0, 53.3, 46.6 | 52.4, 49.3, 48.0 | No |
| That, and batch replies encoded on the worker | 12.9, 12.0, 12.7 | 15.4, 13.5, 11.5 | 52.4, 49.3, 48.0 | 48.6, 51.3, 46.3 | No |
| The compiler's default inlining, one run | 11.3 | 9.8 | 47.0 | 46.6 | No |
| A young generation of 64 MB, one run | 11.3 | 11.2 | 47.0 | 50.7 | No: 48 MB more on every node |
| Larger survivor spaces, one run | 11.3 | 11.7 | 47.0 | 45.9 | No |

**The cache** is written by the store's loop, and each value carries its batch's CSN, so every prefix can use it without invalidation. Under batches it answers 45% of the reads. Most others are of new ids, which the store's filters answer.

**The HTTP thread** took 0.31 cores, and the main loop fell only from 0.80 to 0.66 at the same rate: the hand-overs cost half of what moved, and they lengthen the round trip that limits 128 closed-loop clients. They would also be added to every acknowledgement.

**A wrong guess** was that validation could be skipped for a write that executes without a conflict, since execution binds the arguments again. Validation is stricter: it alone requires canonical names and known partitions.

The 14% loss that [site-latency.md](site-latency.md) reported was not bisected; it is within the 15% by which one build varies. [drain-latency.md](drain-latency.md#steady-load) has the latency under steady load.

## Memory

**A connected node** at 600 writes a second held 177 MB, and 167 MB with release 0.1.0. Huge pages account for 4 of those 10 MB, the larger AOT cache for 3, and the value cache for 2.

| Part | MiB |
| --- | --- |
| The AOT cache: 6,200 classes. 30 MiB are shared with the machine's other nodes | 53 |
| The libraries' mapped files, also shared | 31 |
| The heap | 28 |
| `malloc`: memtables, the block cache, network buffers and the compiler | 26 |
| Compiled code | 14 |
| Stacks, metaspace and the rest | 16 |

The roofline is what an idle node holds, 126 MB ([jvm-options.md](jvm-options.md)). Two combinations were run, once each, on a busy machine:

| Options | Peak, MB | Site CPU-seconds | Ack p50, ms |
| --- | --- | --- | --- |
| Defaults | 177 | 20.9 | Not comparable |
| An 8 MB young generation, no huge pages, unpooled buffers | 168 | 21.7 | 4.2 |
| Those, and only the first compiler | **147** | 23.0 | 6.3 |

Only the last meets 150 MB, and it doubles the cost of replay ([evaluator.md](evaluator.md)), so a heal would pay for it. Neither was adopted.

**The warehouse tail** was not what took 416 to 510 MB. That peak came earlier in the run, while the site imported 200,000 pallets of 1 KB and then applied their frames. The heap reached 190 MB with 20 MB of lasting
data: a collection found the rebase's queue full, at 57 MB, and `HeapLimiter` doubled that, and then overshot for up to 500 ms.

`HeapLimiter` now checks every 100 ms, and doubles only what two collections in a row found live. In one run of each, the heap's peak fell to 146 MB and the node's from 511 to 480 MB; the second run had a backlog of 20,000.
About 200 MiB of the rest are native, presumably mostly the view's pages: the import outruns the uplink, so it is itself a long tail of 1 KB writes. With the backlog of 400,000 moves, the restarted nodes peaked at 350 to 359 MiB in the first 6 s of the drain.
`restarted_max_rss_bytes` reports that figure apart.

## The drain of 12,000,000 writes

The first such drain filled a 24 GB disk ([view-checkpoint.md](view-checkpoint.md)). The view created new page files while empty ones awaited their paced deletion or others had free slots, and a few
long-lived pages kept nearly every file until the tail was empty. `PageFiles` now reuses and compacts them, and the drain completes; [measurements.md](measurements.md) has the run.
