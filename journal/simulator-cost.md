# The cost of a simulated seed

## Problem

100,000 seeds at about 5 CPU-seconds each take 140 core-hours. The aim was a seed several times cheaper, with the same checks. It was missed: a seed became about 14% cheaper.

## Where the time goes

A flight recording of seeds 1 to 120 has no method above 3%, and most of the time is in the nodes' own code.

| Part | Share |
| --- | --- |
| Executing writes, on all nodes and in the oracle | 14% |
| The second cluster of every fourth seed | 12% |
| Page evictions in the eighth of the seeds that has a cache of two pages | 6% |
| Linking stored procedures at each start and snapshot | 5.5% |
| `MemoryStore` | 5.5% |
| `ViewOracle` | 4.6% |
| zstd | 3% |
| The history checker, and formatting log lines | Below 2.5% each |

The first guesses, that the oracles and the logs dominate, were wrong. Only fewer writes or nodes would make a seed much cheaper, and those check less.

## Changes

Seeds 1 to 12 ran four times on one thread of each JVM. The three JVMs ran at the same time, once, on a 32-core machine at load 40 to 140, so differences under 5% mean nothing.
The trace hash was the same in every round.

| Build and options | First round, CPU-s a seed | Fourth round, CPU-s a seed | Allocated, MB a seed |
| --- | --- | --- | --- |
| Before | 22.1 | 6.6 | 3,753 |
| Huge pages, compact headers, reused page buffers, counters in arrays, batches sized by their part | 21.2 | 5.6 | 3,318 |
| The same with less inlining and no loop unrolling | 14.4 | 5.6 | 3,399 |

In an earlier run, the huge pages and compact headers alone, with a young generation of 1 GB, took the simulating thread from 5.8 to 5.1 s. A young generation of 16 MB, which fits the
processor's cache, was worse at 6.6 s: a seed's state lives for seconds, and was copied again and again.

Each JVM spends about 100 CPU-seconds on warming up, so a long campaign should use few JVMs with many seeds each.

## Release 0.7.0

With witnesses, more audits and a second cluster in every second seed, a seed takes about 20 CPU-seconds on a machine at load 40 to 120, and allocates 6 to 40 GB.
The profile is still flat: page evictions 20% (the seeds with a cache of two pages), collections and compilation 17%, `VerdictCompactor` 8%, linking procedures 7%, and `ViewOracle` 5%.

Memory limits the thread count: 16 seeds at once held 5.9 GB, and spent most of their time in full collections. A sample of the live heap had 88% in the simulated files, each of which had a cached and a durable array that doubled as it grew.
`FileImage` now shares pages between the copies of a disk, and stores no page of zeros. Ten seeds at once then held 1.5 to 3.1 GB, where eight had held 3.1 GB; these were other seeds, and single readings. It saves no measurable CPU time.
The largest rest is the unsynced page writes of the views, up to 16 MB for each file.
