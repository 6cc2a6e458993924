# A site's lost capacity, and what delays its requests in a heal

**Problem.** Release 0.7.0 took 30% fewer batched writes than 0.6.0. A healing site missed the p99 of 20 ms, and in [the fleet's storm](fleet-warehouse.md#at-once) two nodes' CSNs stood still for 40 s.

Profiles are from async-profiler, on five CPUs of a machine with a load of 40 to 110. A temporary build logged each task of the main loop over 2 ms. Rates and latencies are from an idle machine with 32 cores of an AMD EPYC, unless stated. No completed run had a violation.

## Batched capacity

The commits were not bisected. Wall time was useless on the shared machine, so each profile is scaled by the validation of writes, whose code hardly changed. Percent of 0.6.0's main loop, one run each:

| Work for each write | 0.6.0 | Before | After |
| --- | --- | --- | --- |
| The whole loop | 100 | 127 | 100 |
| Rebase steps that an append pays for | 0 | 11 | 0 |
| Guards, mostly `PredictedKeys.containsKey` | 0 | 4.4 | 3.9 |
| The proof of the first acceptance | 0 | 3.1 | 2.7 |
| The look-up of a suspended predecessor | 0 | 2.0 | Under 1 |
| Encoding the reply | 3.9 | 4.2 | On a worker |

**The largest cause was [the rebase's pauses](heal-latency.md#time-slices-and-pauses-of-the-loop).** A batch yields 256 turns of the loop to a running rebase, and it spent them on empty turns during the first pause.
The rebase then had to visit every write that the batch appended, and read its records again. A rebase now takes no such pause while a large request waits, since the loop would not sleep anyway.
That has no test: the simulator's slices take no time, so it never pauses.

`containsKey` now decodes one argument, and the result only if needed. That gained little.

| `bench steady --sites 1 --parts capacity --warmup-seconds 3`, alternating, on 16 cores and a file system in memory | 7ad00afd (0.6.0) | 1d025f84 |
| --- | --- | --- |
| Batched writes/s | 34,700; 42,500; 37,500 | **30,600; 36,300; 36,500** |
| Single writes/s | 8,600; 9,000; 8,700 | **8,200; 8,400; 8,000** |

**The target is still missed, by 3 to 15%.** The guards and the proof are new work, and changes of execution came after the last profile. Store reads take 12% of the loop, and young collections stop it for a sixth of the time.
Not tried: reading a batch's keys ahead on the parser's thread, and computing the proofs on the encoder's.

## Acknowledgements in a heal

`bench storm --workload warehouse --sites 1 --cut-sites 1 --backlog 400000 --warmup-seconds 8`, with one core for each site node.

| Cause | Evidence | Change |
| --- | --- | --- |
| [A session's first use in a rebase](bug-session-refresh-blocks-the-loop.md) | Tasks of 206 to 245 ms with a tail of 2,500,000 | Fixed. The longest task at that node is now 27 ms |
| A full collection | Six of eleven heals had a pause of 44 to 74 ms. The backlog's garbage had left the heap just below its limit, and a drain promotes only 2 to 9 MB | `HeapLimiter` allows 32 MiB more during a drain, and for 10 s after it |
| A background thread keeps the core for a tick of 4 ms, often right after a young collection of 3 ms | Most of the remaining tasks over 9 ms have 1 to 3 ms of their own CPU time | None; see below |
| Code that runs for the first time | 20 to 45 ms for a peer's first write, without the AOT cache | None |

The scheduler's variants ran four clusters at a time with 100,000 pallets, before the change to `HeapLimiter`. The driver shared five cores with the members, and its own lag had a p99 of 5 to 15 ms. Half of the runs hit the script's time limit, among them all with other collectors and all with a slow uplink.

| Variant | Worst window's acknowledgement p99, ms; \* had such a pause |
| --- | --- |
| Default | 21\*, 16, 54\*, and 35\* on a disk without checkpoints |
| A heap of 128 MB that is touched in advance | 30\* |
| Background threads, the upload's encoder included, at nice 19 | 16, 12 |
| Those in the idle class, with and without that heap | 18, 25, 26\*, 33\* |

Nice 19 may be better, but was not adopted: it leaves frames and compactions almost nothing of [a saturated core](storm-regression.md). A short time slice for those threads cannot help: in a test with two busy processes, one with a slice of 0.3 ms still ran for 3.9 ms at a time.

| 1d025f84, six runs with 80,000 pallets on a disk | |
| --- | --- |
| Worst window's acknowledgement p99, ms | 16, **25**, 13, 12, 17, 16 |
| Its read p99, ms | 9, 11, 12, 7, 8, 9 |
| Heal, s | 6.2 to 6.4 |
| Longest pause of the collector in the heal, ms | 8 to 13 |
| Peak memory, MiB | 331 to 373 |
| Acknowledgement p99 in the 5 s before the link returns, ms | 11, 8, 20, 11, **40**, **31** |

That commit also replays about 3,000 writes in place of 50,000 ([replay.md](replay.md)), so these runs do not separate the changes. The miss had an acknowledgement of 64 ms in the heal's first second, without a long pause. It is not explained, and neither are the two before the link returned.

**The fleet's 289 ms were not reproduced.** There, up to twelve nodes shared eight cores and one disk. A bare synced write took at most 10 ms in these heals. The loop still reads the store and the view's page files itself, so a slow disk delays it.
Twelve views of 310 MB may also exceed the kernel's threshold for writing dirty pages back. Neither was tested.

## The CSNs that stood still

[A later run of the fleet](fleet-warehouse.md#release-080) showed the same symptom, and thread dumps confirmed the guess below. Only one node of each site stood still, and both were on one machine. That points away from the feed, its flow control and the uplink's failover, which the three nodes share.

The first guess was `PacingPolicy`, which lets a node without clients wait 16 s for a rebase. But the benchmark's requests for verdicts make every node wait 4 s at most.

The best guess is one slow rebase. If the queue of commits fills meanwhile, it drops its changes, and the next rebase reads every key of the tail.
A temporary build held back a backlog of 400,000 while another site's changes arrived, and one node had a quarter of a core. One run each, on the shared machine:

| That node's longest time without a new CSN, s | a27f0d29 | With [fewer replays](replay.md) and the sessions' fix |
| --- | --- | --- |
| The default queue | 8.0 | Not run |
| A queue of 32 KiB, which fills as in a storm | 10.3; typically 9 | 7.4; typically 4 |

The fleet's stores were over ten times as large, and by estimate its shared records changed over a hundred times as often.
