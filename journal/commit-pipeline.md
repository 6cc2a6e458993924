# The commit pipeline

## Problem

The goal is 1,000,000 verdicts/s, also with only three cores for each member. That allows about 3 µs of CPU per write for everything.
The second goal is twice PostgreSQL's rate on the same 16 CPUs. The first design cost each member 6.8 µs a write.
[The second round](#second-round-the-leader-executes) brought that to 3.2 µs, averaged over the members, and [the third](#third-round-wake-ups-and-the-collector) to 2.7 µs.

## Decisions

| Decision | Why | Not chosen (argued, not built) |
| --- | --- | --- |
| A worker runs a whole command speculatively. The serial stage runs a write again only if a value that it read differs | One execution per write. In the standard workload 0.7-1.3% run again serially | Prefetch only, which executes everything twice. An execution costs about 1 µs, so the serial stage alone would cap the rate near the goal |
| A command waits for earlier commands of its replica sets before it is speculated, unless its sections are under 2 KiB | One site's blocks share their hot keys, so overlap would be repeated serially | Speculating on top of uncommitted commands, which the second round built |
| A Bloom filter of all keys answers for new ids | It needs no assumption about their order, and its memory is fixed | Key ranges per partition, which fail for random ids and for decimal counters |
| While that filter is loading or saturated, a cache miss counts as absent, and all misses are read after the pass | Most misses are new ids, so the guess is right and the reads are batched. The same repair as above fixes a wrong guess: 5-11% extra executions in the reservations, 100% when cold | A read at each miss |
| The cache is a ring of byte arrays with a chained index | No object per record, eviction without index work, and validation from the bucket alone | A hash map per generation, where an absent key probes all of them |
| The retained log stores the flushed generations | They are already sorted and coalesced, and one boundary makes log and store agree after a crash | Logging each block, which sends a returning site every version of a hot key |
| Views merge unflushed changes over a store snapshot | Reads and duplicate look-ups never force or await a flush | Flushing before a scan, which shrinks the generations under read load |
| The leader lists expired verdicts in a command | Execution needs no range scan | Each member scanning on a command that holds only a time |

## First measurements

`bench commit`, five members and the driver on 16 of 32 virtual CPUs. Other work kept the load average between 19 and 119, and CPU time per
write rises with it, as cores and caches are shared. These are single runs, not alternated, so **no change's gain is established by
itself**; the profile shares are the better evidence. No run had a violation.

| Version | Reservations | Load | Verdicts/s | µs per write and member |
| --- | --- | --- | --- | --- |
| First | 6,000,000 | 119 | 40,000 | 33.9 |
| First | 4,000,000 | 37 | 68,000 | 31.2 |
| First | 3,000,000 | 25 | 124,000 | 23.3 |
| One seek for neighbouring misses | 6,000,000 | 54 | 80,000 | 22.3 |
| Also 32 files in level 0, their filters pinned, huge pages | 8,000,000 | 65 | 98,000 | 18.0 |
| Also a heap touched at start (benchmark only) | 6,000,000 | 60 | 102,000 | 16.6 |
| Also a 512 MiB cache, and follower reports | 6,000,000 | 45 | 195,000 | 14.1 |

| Last version | Load | Verdicts/s | µs per write and member |
| --- | --- | --- | --- |
| Standard, 16,000,000 writes, 40 sites | 19 | 301,000 | 9.6 |
| Standard, 12,000,000 writes, 40 sites | 39 | 262,000 | 10.0 |
| Cold, 4,000,000 keys, 24 MiB of caches | 40 | 24,000 | 121 |

What the profiles of a member showed:

- **Checking that a new id is absent** made RocksDB reads about 31% of the first version's CPU. With one seek for each run of neighbouring
  keys they are about 18%. This helps ids from a counter or a clock. Random ids still cost a point read each.
- **Compaction** was 15%. An ingestion adds five files and the trigger was four, so every generation started a compaction. It is now 7-8%.
- **First touch of memory** was 32% of one profile, while the heap grew on this virtual machine. A fixed, touched heap removes it.
- **The JIT compiler** takes half of a member's CPU in the first seconds of a drain, and still 17% ten seconds in. Five members compile
  the same code on the same CPUs, so short runs mostly measure that.
- The guess of 100 ns for a cache miss was wrong: a dependent load takes 200 ns here.

The steady state of the standard workload is flat:

| Stage | Share | µs of 10 |
| --- | --- | --- |
| Speculation: decompression, parsing, cache look-ups, evaluation | 36% | 3.6 |
| Store reads | 12% | 1.2 |
| Serial stage | 11% | 1.1 |
| Sorting, feed chunks and table files | 9% | 0.9 |
| Compaction | 8% | 0.8 |
| Raft and links | 8% | 0.8 |
| JIT, garbage collection, thread switches of workers, feed, the rest | 16% | 1.6 |

## Each change by itself

Reservations are now timed after an untimed warm-up of a quarter as many, so they are not comparable with the table above. The load average was
70-200 on 32 CPUs, so rates say little and CPU time drifts between runs. But all five members execute the same writes at
the same time, so **one run can compare variants, one on each member** (`--jvm-options hq-2=OPTION`; code and settings were switched by
temporary system properties). Each figure is from one run of 5-6 million reservations, as CPU time of the named threads. Members with equal
options differed by up to 0.1 µs in workers, 0.4 µs in C2 and 0.6 µs in compaction. No run had a violation.

| Change | Threads | Without, µs per write | With |
| --- | --- | --- | --- |
| Key filter | Workers | 6.9 | 5.4 |
| Consecutive ids in adjacent buckets and filter words | Workers; serial stage | 5.6; 1.1 | 5.4; 1.0 |
| `InlineSmallCode=800`, `FreqInlineSize=120` | C2; workers | 1.1-1.6; 3.4 | 0.5; 3.4 |
| A 2 GiB cache in place of 512 MiB (a setting, not the default) | All | 8.8 | 7.6 |
| Reading a cache miss at once while the filter is selective | Workers | 4.7 | 4.5 |
| Generations of 128 MiB in place of 64, with whole-file filters (two runs) | Workers; compaction | 5.4; 1.1 | 4.5; 0 |

**Compaction in the last row is deferred, not removed, and the totals of 8.8 and 7.6 µs contain none**; it adds 0.7-1.4 µs. These runs started it at
96 files in level 0, and a 300-site storm then showed that ingestion alone does not always schedule it. It is now scheduled after each ingestion,
and starts at 48 files. Not isolated: that limit, direct buffers for table files (`malloc` left the profile, and `IsInstanceOf` entered it), the dense validation array, and less unlinking.

| Tried | Result |
| --- | --- |
| ParallelGC with a 1.5 GB young generation | Workers gain 0.2 µs and collection loses 0.13. G1 stays, for its pauses |
| Still less inlining (500, 70) | C2 gains 0.15 µs and workers lose 0.45 (standard) |
| No uncommon traps | It replaces the inlining limits at best. With them, workers lose 0.4 µs (standard) |
| Three compiler threads; no on-stack replacement | No gain |

**WriteBatch against SST ingestion** (`pipeline.ingest_bytes`), in µs per write. This is a run of 40 s, not of ten minutes, so it flatters
ingestion, whose compaction had not started. An earlier run in which both compacted gave 2.9 against 2.6 for these threads.

| | Sorting and table files | Flush loop | Memtable flush | Compaction | Sum |
| --- | --- | --- | --- | --- | --- |
| WriteBatch | 0.66 | 0.80 | 0.50 | 0.82 | 2.8 |
| Ingestion | 1.26 | 0.04 | 0 | 0 | 1.3 |

WriteBatch also puts 0.8 µs on one thread, which would be a second limit of 1,250,000 writes a second. Ingestion stays.

**One worker against eight** (`pipeline.worker_thread_count`), on 3,000,000 standard writes from 16 sites, in two runs at a load average near 70.
The members had less than two CPUs each, so this shows what parallel speculation costs, and understates what it gains.

| Workers | Verdicts/s | µs per write in workers | Executed again serially |
| --- | --- | --- | --- |
| 1 | 140,000 | 3.2 | 0.1% |
| 8 | 174,000 | 3.4 | 0.9% |

At 3.2 µs, one worker would cap the rate at 310,000 a second.

**Live commands.** Consecutive live commands nearly always share a replica set. Each waited until the previous one was applied, and then
queued for a worker behind backlog commands, while the serial stage waited for it. Now small sections do not wait, and workers take the earliest
command. The effect on live latency is not established: at this machine load p99 stayed at 305-1,040 ms, against a limit of 100.

## Result of the first round

Single runs of the last version on 16 CPUs, at a load average of 20-45, with no violation. Each member used about 2.9 of its 3.2 CPUs.

| Workload | Verdicts/s | µs per write and member | Before | Live verdict p99 |
| --- | --- | --- | --- | --- |
| Standard, 16,000,000 writes, 40 sites, default settings | 433,000 | 6.8 | 301,000; 9.6 µs | 246 ms |
| Reservations, 6,000,000 writes, a 2 GiB cache, warmed up | 419,000 | 6.8 | 195,000; 14.1 µs, with 512 MiB and no warm-up | 257 ms |

Three workers and two flush threads, to match those CPUs, gave 300,000 reservations a second and a p99 of 196 ms, at a higher machine load.

## Roofline of the first round

Reservations on a follower with a 2 GiB cache, from per-thread CPU time at a load average near 100. The workers' split is estimated from
profiles. A limit is the inverse of a cost, so it is computed, not observed.

| Stage | µs per write | Runs on | Limit, writes a second |
| --- | --- | --- | --- |
| Upload: 14 bytes a write, proposed still compressed | 0.15 more on the leader | Main loop | 6,000,000; 180,000 for a 20 Mbit/s uplink |
| Raft, log sync and links, mostly per command | 0.9; 1.4 on the leader | Four threads | 2,600,000 for the leader's Raft loop |
| Decoding | About 0.4 | Workers | |
| Prefetch: working set, cache and filter | About 0.9; 1.1 more with a 512 MiB cache, for 0.04 store reads | Workers | |
| Execution | About 2.0 | Workers | 2,400,000 for eight workers, with the two rows above |
| Serial stage | 0.9 | One thread | **1,100,000** |
| Sorting, retained log and table files | 1.4 | Four threads | 2,900,000 |
| Compaction | 0 here; 0.7-1.4 once it runs | Three threads | 2,000,000 at this data size |
| Feed: 23 bytes a write, a fifth of the sites | 0.2 | One thread | 5,000,000 |
| JIT, which does not grow with the run; collection | 0.7; 0.1 | | |
| All | 7.6 | | **1,050,000 on 8 cores; 420,000 with five members on 16 CPUs** |

Twice PostgreSQL on 16 CPUs needs at most 3.2-5.2 µs per member. PostgreSQL executes once and its standbys replay pages. Here five members each
execute and store, and execution, storage and the serial stage alone take 5.6 µs.

## Second round: the leader executes

PostgreSQL 18 spends 32-41 µs of the 16 CPUs on a write, so twice its rate allows 16-20 µs for all five members and the driver. They took 38-40. Tuning every stage
was estimated to reach 21. Sharing *speculation* was estimated to gain only 0.5 µs a member, because nearly every standard command has a conflict, so each write's reads
would have to travel too. Sharing the *final* effects needs no validation at all, and it can be a pure optimization: a follower that gets nothing executes.

Reservations on 16 CPUs of a machine whose other 16 were overloaded. These are single runs in order, and the rate of one build varied by up to a factor of two, so the CPU
time is the better evidence.

| Change | Verdicts/s | µs per write, mean of the members | What moved |
| --- | --- | --- | --- |
| Start | 366,000 | 7.9 | |
| Followers install the leader's effects, and reuse its chunks for the feed and the log | 510,000-536,000 | 4.5-5.0 | A follower's workers 3.8 to 0.5, its sorting 1.2 to 0.8; the leader gains 0.6 for encoding |
| Weighted shares; no link proxy; live load during the warm-up | 527,000 | 4.8 | Before, the site with the hottest keys finished alone, at 170,000/s for 2 s |
| Both lanes in rounds; deferred compaction; flush threads at low priority | 567,000 | 4.3 | Compaction, 1.0 µs a member, leaves the run. Three CPUs were still idle |
| Speculation on top of the site's uncommitted blocks | 736,000 | 3.7 | A trace showed commands waiting 7.5 ms for their predecessor and 11.5 ms for their turn |
| A 1 GiB cache in place of 512 MiB | 760,000 | 3.5 | Store reads on the leader fell from 0.056 to 0.009 a write |
| Table files through the C API; one hash for a key; a warm-up as long as the run | 868,000 | 2.9 | Sorting and table files 0.85 to 0.67; compilation about 0.4 to 0.2 |

Three of these change the benchmark and not the product: the proxy, the live load and the longer warm-up.

**Each switch by itself**, on a quiet machine, 16 CPUs, one run each. PostgreSQL gave 318,000, 506,000 and 484,000 between them.

| Variant | Verdicts/s | µs | Live verdict p50, p99, ms |
| --- | --- | --- | --- |
| Defaults of that build, with a latency target of 40 ms | 838,000 | 3.4 | 54, 98 |
| Every member executes (`pipeline.shared_command_bytes`) | 471,000 | 6.5 | 56, 168 |
| No deferral of compaction; the host was contended in this run | 609,000 | 4.4 | 57, 125 |
| A latency target of 25 ms | 868,000 | 3.2 | 36, 77 |
| A target of 200 ms (earlier build, whose defaults gave 724,000 and 54, 214) | 735,000 | 3.9 | 157, 390 |
| G1 with four threads | 842,000 | 3.1 | 55, 116 |
| ZGC | 790,000 | 3.5 | 52, 97 |

The target is now 30 ms: on the overloaded machine 25 ms cost a third of the rate, because Raft's own latency used up the budget. G1 stays.

**Deferred compaction is postponed, not saved.** A run of 6,000,000 ends with about 50 files in level 0. PostgreSQL's run likewise ends before its first checkpoint.

**What sharing costs.** On machines of their own it saves the followers' CPU but not the leader's, which does 0.6 µs more and sends each follower another 23-35 bytes a write.
Followers no longer check the leader's arithmetic on large commands. And a follower's cache holds only what was written, so a new leader starts with more store reads.

**Storage, under sustained load.** One run of 48,000,000 standard writes in 87 s on 12 CPUs, with a variant on each member. It is not the ten minutes that were planned, for lack of disk space,
and the store stayed at about 2 GB, so it says nothing about deeper levels. [sustained-load.md](sustained-load.md) has the longer runs.

| Follower | µs per write, all threads | Written, MB |
| --- | --- | --- |
| Ingestion, levelled (two members) | 2.5, 2.6 | 6,100 |
| Ingestion, universal | 2.3 | 5,400 |
| WriteBatch, levelled | 3.1 | 7,700 |

Ingestion stays. So does levelled compaction: universal gains 0.2 µs here, and may need twice the store's size on disk.

**Cold keys**, 4,000,000 of them with 64 MiB of caches: 45,000 verdicts/s, with 87 µs a write in the leader's workers. A quarter of that was waiting for one of two `malloc` arenas, and more
went to scans between existing neighbours and to 92 deferred files. With 16 arenas, scans only after an absent key, and no deferral while reads are frequent: 78,000/s and 43 µs. A read still costs
about 30 µs, half of it in the filters of level 0.

Values supplied by the site were built later, and rejected; see [cold-keys.md](cold-keys.md).

| Failed | Result |
| --- | --- |
| Prefetching with unused opaque loads | No effect. Keeping a sum of the loaded values took a follower's serial stage from about 0.5 to 0.4 µs |
| Touching each speculated write before the serial pass | 483-727 ns a write without, 519-746 with, alternated at random within one run |
| Tier-4 thresholds twenty times higher | The compiler gains 0.15 µs, and links and Raft lose 0.35 |
| Table blocks of 8 or 16 KiB; faster LZ4; no compression | At most 0.1 µs less on the flush threads. The last two made level 0 reach 512 MiB, which starts a compaction whatever the file count |
| Compaction threads at low priority | Not separable from noise; deferral was chosen instead |

### Roofline of the second round

Reservations, µs per write, on the quiet machine.

| Stage | Leader | Follower | Limit, writes a second |
| --- | --- | --- | --- |
| Decoding and speculation, or decoding the effects | 3.5 | 0.4 | 2,300,000 for eight workers |
| Serial stage | 0.73 | 0.34 | **1,370,000** |
| Encoding the effects | 0.66 | | 1,500,000 |
| Sorting and table files | 0.8 | 0.7 | 2,500,000 for two threads |
| Raft and links | 0.6 | 0.3 | |
| Compilation, collection and the rest | 0.7 | 0.5 | |
| All | 7.0 | 2.2 | **1,140,000 on the leader's 8 cores; 980,000 with five members and the driver on 16 CPUs** |

## Third round: wake-ups and the collector

The second round's build reached 1.75 times PostgreSQL on a quiet machine. Its profile was flat, but the scheduler's counters and the collector's log were not.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| A command woke a follower's threads seven times, and its executor read objects that a worker had made on another processor | The executor loop decodes the effects itself. The Raft loop hears of a batch's end only, and the main loop only of results that it needs. A round is proposed in one event | Measured together, with four collector threads: a follower's CPU time fell from 0.35 of the leader's to 0.29. Its workers and executor went from 0.98 to 0.77 µs, and its main loop from 0.06 to 0.02 |
| The cache fills half of the heap, above G1's adaptive threshold, so the leader marked all the time and paused 9 times a second for 10 ms | A fixed threshold of 65% | About 2 pauses a second of 14 ms. The leader's collector threads went from 0.28 to 0.14 µs |
| Pauses of 50 to 100 ms in a storm were system time: the first touch of pages in a growing heap. Only this benchmark had a resident heap | It is resident wherever memory is ample | Members' pauses in a 12-site storm went from 790 ms in all to 80 ms, together with the four threads |
| Code that runs once a command was still being profiled during the drain | Lower thresholds for the optimizing compiler | 2.23 and 2.24 µs on two followers, against 2.39 and 2.38 on the others in the same run |
| Growing buffers was 26% of the leader's 2.8 KB of allocation a write | Chunk buffers are reused, and verdict runs sized from speculation | Not separable from noise, nor were a depth check without validation and a one-load sort digit |

Together they took a quiet machine from 838,000-868,000 verdicts/s to 959,000 and 1,164,000, and a follower from 2.2 µs to 1.6-1.9.
A resident heap was first used everywhere. It made `cluster start` take 45 s and 15 GB, so that command and `demo` let the heap grow.

Two runs of each further variant, on a quiet machine. None left the defaults' range, and none was kept. All but the defaults had the members in one scheduler session.

| Variant | Verdicts/s | Live p99, ms |
| --- | --- | --- |
| Defaults, with a latency target of 30 ms | 959,000; 1,164,000 | 92; 131 |
| One scheduler session for all members | 1,077,000; 1,038,000 | 83; 108 |
| Three rounds in flight in place of five | 1,086,000; 968,000 | 89; 88 |
| A target of 45 ms | 1,110,000; 1,037,000 | 153; 107 |
| That, with blocks of 256 KiB | 1,046,000; 1,093,000 | 107; 156 |
| Five workers in place of eight | 1,149,000; 927,000 | 112; 110 |

**Some of that rate was then spent on latency.** A storm's live verdicts missed their limit by the time that they queued in the group. Single runs on a busy machine:

| Latency target; least budget | 12-site storm: live p99 | Reservations: verdicts/s; live p99 |
| --- | --- | --- |
| 30 ms; 1 MiB | 236 ms | 721,000 and 696,000; 71 and 74 ms |
| 20 ms; 384 KiB | | 683,000; 50 ms |
| 15 ms; 384 KiB | 138 ms | 658,000 and 607,000; 41 and 103 ms |

The defaults are now 20 ms and 512 KiB. A quiet storm's live p99 went from 158-185 ms to 130-147. The resulting rate was about twice PostgreSQL's.

### Roofline now

Reservations, µs per write: the mean of the two runs with the defaults above.

| Stage | Leader | Follower | Limit, writes a second |
| --- | --- | --- | --- |
| Decoding and speculation | 3.45 | 0.04 | 2,300,000 for eight workers |
| Serial stage, which on a follower also decodes | 0.55 | 0.49 | 1,800,000 |
| Encoding the effects | 0.57 | | **1,750,000** |
| Sorting and table files | 0.77 | 0.69 | 2,600,000 for two threads |
| Links, Raft, compilation, collection and the rest | 1.0 | 0.5 | |
| All | 6.35 | 1.75 | **1,260,000 on the leader's 8 cores; 1,160,000 with five members and the driver on 16 CPUs** |

### Argued, not built

- Sharing the table files would save a fifth of the CPU time. But the leader would send each follower an estimated 50 more bytes a write, and its network would become the limit.
- A rejection stored as a template id and its details would save an estimated 6% here, and little where most writes commit. Members and sites would have to change format in step.
- Skipping the final pass of a command whose reads are unchanged would save an estimated 3%. In the standard workload nearly every command has a changed read.

## Rules of the order

| Case | Result |
| --- | --- |
| The replica set's committed vector does not dominate a block's base, or the block is malformed | The block is skipped, and the leader closes the link. The site resumes from the committed vector |
| The vector covers an entry | The entry is skipped |
| The command has read and written `admission.command_memory_bytes` | Its remaining writes wait: the leader proposes a site's block again, and a commit node's client gets `overloaded`. The leader's limit is in the command, so all members stop at the same write |
| A replica set's writes in the command have taken 1,000,000 evaluator steps beyond 16 for each of their bytes | Its remaining writes wait, and the leader proposes their block or batch again. `commit_interrupted_sections` counts both kinds of interruption |
| A write cannot be parsed | It is dropped, since it names no session. Later writes proceed |
| An entry is of a site in another replica set | The block is skipped from there, and the leader closes the link. The entry's writes get no verdict |
| The write's site is retired or unknown | Rejected with `forbidden` |
| The sequence has a verdict already | No effect. The uploader's replica set gets the first verdict, and lists it under this copy's CSN if its prediction differs and no list has the write yet. If the verdict has expired, it gets a `duplicate_unverifiable` exception. With different content it gets a `sequence_reused` exception, and that rejection as the verdict unless it already holds the first |
| A write skips sequences | It executes, and the skipped sequences stay open |
| The sequence is open | The write executes, and is listed as a `late_write` |
| A write in `requires` was rejected | Rejected with `dependency_rejected` |
| A write in `requires` has not run, or its outcome is no longer kept | Rejected with `dependency_unknown` |
| The write gets its verdict | Each partition that it used, or that it names if it did not run, gets a hidden mark with the session's last sequence, until the session's last verdict expires |
| The outcome or the result differs from the prediction | An exception is recorded. A deferred write is an exception only if it is rejected |

A write sent to a commit node is forwarded to the leader and answered with its verdict. There `sequence_gap` and
`sequence_reused` are refusals with no effect. `commit_unreachable` means that the write was not proposed, and
`outcome_unknown` that it may have been.

## Frame sizes and intervals

Any ready member serves it. One that [lags or has no quorum](../docs/internals/consensus.md#slow-members) closes its feed links, and its sites move to the next member.
A site also keeps a link to one follower that announces each new leader, so it leaves a paused leader right after the election.

A frame with a site's own verdicts is sent at once. Other changes are sent every 50 ms,
and an idle site gets an empty frame every second while the member has a leader. At most 512 KiB are unacknowledged. A frame ends at
the first boundary past 256 KiB.

A site that keeps up is served from memory. One that is further behind is served from the retained log, where a boundary is a
generation. Of a key's versions in it, only the last remains. The log is truncated at `log.retention_bytes` (a sixteenth of a large disk) and
`log.retention_millis` (48 hours), and waits for sites only within a quota. A site gets a [snapshot](../docs/internals/storage.md#catching-up) instead if it is behind the log,
its subscription has changed, it follows another history, or the frame would exceed `feed.max_frame_bytes`. A member that was rebuilt from a full checkpoint starts with an empty log.

## Finding where a member waits

To find out why live writes are slow, read these histograms in order.

| Histogram | From | To |
| --- | --- | --- |
| `commit_live_round_wait` | A block's arrival at the leader | Its round |
| `consensus_commit` | The round's append | Its sync on a majority |
| `consensus_witness` | That commit | Its release by the witnesses |
| `commit_live_worker_wait`, `commit_live_speculation`, `commit_live_order_wait`, `commit_live_application` | Its delivery at a member | Its execution there. `commit_live_delay` is their sum |
| `commit_round_latency` | The round | The pacing member's report of its execution. The budget controls this one |

To find out what limits a drain, read `commit_admission_STATE_micros`, `commit_executor_STATE_micros` and `commit_preparer_STATE_micros`.
They divide each stage's time by [state](busy-members.md#scheduling-and-the-stages-states). [`oxbow bench commit`](../docs/reference/benchmarks.md#commit-group) measures the group alone.
