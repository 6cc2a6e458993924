# What a live write costs a member

## Problem

Under 40,000 live writes/s, each member spent 56 µs a write on five 8-core machines. That is 2.2 cores which a storm needs, and the target is 40 µs.

## Profile

`bench commit --workload warehouse --direct-reads --secure` with 180 sites, five members on 16 CPUs of a shared machine, under async-profiler. The mean of the members was 46 µs.

| Paid for each | µs a write | What |
| --- | --- | --- |
| Round or batch, about 300 a second of each | 12 | Raft and its sync, the messages with supplied values, and each thread's wake-up |
| Block, of 2.7 writes | 10 | Two system calls and TLS records, zstd at both ends, two origin records, a logged section |
| Write | 24 | Execution 4.7, predicting and loading keys 2.1, the session, its mark and its verdict 2.8, the executor loop 3.3, flushing 3.1, the write log 1.2, the search for cold keys 3.7, compilation and collection 2 |

The split is my estimate from the stacks. Wake-ups alone took 5 µs. No function of ours had over 1%. A write allocated 13 KB. The same execution takes 1.2 µs in a hot loop.

## Each change

The machine's speed varied by more than most of these gains, so each is the difference in its own stacks between two profiles. One pair of runs each.

| Change | Before | After |
| --- | --- | --- |
| The Raft, feed, hint and main loops poll their own sockets. This removes 11 of a live write's 24 hand-offs between threads | 13.9 | 13.1, with a tenth more rounds |
| No Huffman tables below 2 KB: decompressing a block | 1.06 | 0.50 |
| The search for cold keys reads the predicted keys first, and samples the procedures that need no others: its executions | 1.7 | 1.0 |
| Indexing the topology's nodes, with 999 sites | 0.25 | Not measured |

In a loop, a block of 700 bytes compresses in 2.5 µs in place of 7.7, decompresses in 0.45 in place of 1.9, and grows by 4%. A chunk of that size grows by 10%.

With the first three, a storm of 1,500,000 writes under the live load took 12.8 µs a verdict in place of 14.6, and healed in 9.6 s in place of 11.7. The live p50 before it was 75 ms in place of 82. One run each.
Without a storm the total hardly fell, since a shorter latency makes the leader start more rounds.

**The audit of supplied values** read the store on the worker that used the record. With one record in 256, a third of the live commands waited for the disk. It now runs as the records arrive.

**Longer intervals** gain more than any of these. Rounds of 8 ms, batches of 6 ms, commands of 40 KB and a drain's 9,000 blocks a second gave 40 µs in place of 50, with the same p50.

## Tried or estimated without a gain

| Idea | Result |
| --- | --- |
| The home sends a live write's execution, as in a hint | Not built. It would save execution and prediction at four members, less the adoption, the encoding and 150 more bytes a write: about 2 µs. The cheaper search, which it excludes, saves a third of that |
| Two workers in place of eight, for warmer caches | 2% of the workers' time |
| The JVM's default inlining; the parallel collector, which has no barriers | No difference in the workers, in one run with a variant at each member |
| ZGC | 9% more in the workers, and 20% in the executor loop |
| The leader compresses a whole live command again | Not built. A live write has 150 bytes in the log, and would have about 90. That saves the leader 15 MB/s, and costs about as much CPU time as sending them |
| Merge a shared partition's changes over a frame | Not built. Over 16,000 CSNs it saves 26% of those bytes, and over 64,000 40%, but each member would encode them several times |

## Why a site downloads 134 bytes a backlog write

A lone site gets 37. The chunks of one storm, for each write of the fleet:

| Partition | Bytes | At each of 120 sites, for each of its own writes |
| --- | --- | --- |
| The site's own records, and its verdicts | | 28 and 18 |
| Its region, with nine other sites | 2.0 | About 22 |
| `global` | 0.49 | About 66 |

One write in a hundred goes to `global`, and every site subscribes to it. Half of those effects are session marks. This is the one cost that grows with the square of the fleet:
at 1,000 sites and 133,000 writes/s it is about 0.6 Mbit/s at each site, and 16 MB/s at each member.

## 999 sites

With 40,000 writes/s from 995 sites, a write cost 44.8 µs, as it does with 100 sites. Two things grew faster: the linear search of the topology, and the [uneven placement](site-placement.md) of the sites.

## Latency without a storm

`bench commit --workload standard --secure` with 90 sites at 222 writes/s and a round trip of 50 ms, in the second half of the outage. The three builds alternated on 16 CPUs of a machine whose other work shared the disk.
Release 0.6.0 was patched to report that interval. The first row is of an earlier build, with a quieter machine and the default cache. Each cell is p50 and p99 in ms.

| Release 0.6.0 | Without witnesses | With witnesses |
| --- | --- | --- |
| 61, 76 | 60, 70 | 63, 79 |
| 61, 86 | 61, 80 | 67, 144 |
| 74, 127 | 70, 114 | 65, 124 |
| 65, 100 | 65, 106 | 65, 105 |

So it is no worse than 0.6.0 without witnesses, within a noise of tens of milliseconds. Only one run met the target of 75 ms.

## What stands in the way

On five machines a live write still takes 44 to 52 µs without a storm, against 54 to 56 before. The 44 is one sample of 5 s on quiet hosts, and the 52 a whole measurement on slow ones, so the hosts differ as much as the builds. The profile is flat: in a storm's profile, nothing in the feed, the write log or the
supply of values has over 0.05 cores. What is left is paid for with latency: a block interval of 30 ms in place of 20 would save about 2 µs and a third of the sites' packets.
Speculating a command when it is appended, and not when it is released, would hide its 3 ms and its wait for a worker. But the supplied values would then arrive too late.
