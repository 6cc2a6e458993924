# Smaller savings in a member's CPU time

## Problem

On five 8-core machines a verdict cost each member 8 to 10 µs, and a heal of 60 s needs about 6. [backlog-cost.md](backlog-cost.md) had named compiled procedures and fewer disk reads as the next steps.
In a storm's profile, no function of ours had over 1.6% of the samples.

## Method

The CPU time of two runs differed by up to 40%, so both builds ran **in one commit group**. A Java agent gave two of the five members the other build's classes.
Every member orders, installs and flushes the same commands, so those threads compare directly. Two members of one build differed by up to 3% in such a thread. Preparers get different shares, so their stages are compared with their own execution, decoding and compression.

```
oxbow bench commit --workload warehouse --direct-reads --secure --records 70000 --body-share 0.028 --sites 54 --live-sites 50 \
  --live-rate 280 --storms 2 --writes 6400000 --outage 3s --set pipeline.cache_bytes=402653184
```

The figures are percent of a member's samples in the second storm, on 16 CPUs of a loaded machine. Each is from one run, and is a change's own frames, so its error is about 0.2.

## Each change

| Change | Frames | Before | After |
| --- | --- | --- | --- |
| A put unlinks a key's previous version only within 4 MiB of the cache, in place of 32 | Key comparisons and prefetching on the executor loop | 1.8 | 1.0 |
| A provisional pass repeats only the writes that a changed key reaches | The runner and its keys on the executor loop | 0.85 | 0.35 |
| The buckets are loaded again just before their puts | The cache on the executor loop | 1.9 | 1.4 |
| The write log's thread prefetches a command's writes | That thread | 3.4 | 2.8 |
| The second pass and the hint's encoder prefetch, and the encoder writes keys and results in one walk | Per 100 of the preparer's reference | 61 | 44 |
| The sort compares words, and reuses its buffer | `EntrySorter` | 1.6 | 1.3 |
| Supplied values have an index without references, and preparers leave them alone | `SuppliedValues` | 0.7 | 0.4 |
| Procedure versions in arrays; arguments validated once | `Catalog` in the workers | 0.25 | 0.1 |
| A session's names stay encoded | Sessions in the workers | 0.96 | 1.04: no gain, but fewer objects |
| A block index compares 8 bytes first | Its search, on five machines in two different runs | 0.85 | 0.63, and more in the caller |
| The gauge of open exceptions pauses between replica sets | The readers, on five machines | 1.8 | Not measured |

The gauge paused only after a whole scan, for 50 times its duration. That bounds its share over ten minutes, but not within a storm.

## All together

Three members without 8b005617 and 7766b22b, and two with them, in one group. Both runs checked every answer. A third did not get its CPUs in time.

| Percent of a member's samples | Run 1, before and after | Run 2 |
| --- | --- | --- |
| The executor loop | 9.5, 6.9 | 9.9, 7.1 |
| The workers | 22.3, 22.1 | 24.2, 23.2 |
| Sorting | 9.9, 9.3 | 9.9, 9.9 |
| The write log | 3.7, 3.2 | 3.6, 3.2 |
| The preparers' encoder, passes and prediction, per 100 of their reference | 74, 59 | 75, 63 |

So the executor loop needs 28% less time, and a member about 5% less. The comparison with PostgreSQL was not repeated, and 5% cannot take its ratio from 1.0-1.46 to 2.

## Procedures as bytecode

Commit 45a75442 generates a hidden class for a procedure after 20,000 calls, with `java.lang.classfile`. The class has only the control flow. Every check and step comes from a constant lambda that calls the tree's own code, so there is no second implementation of the step counts.
A differential test ran 5,000 random programs with six arguments each, and found equal outcomes, errors, steps, accesses and frames.

| Measure | Tree | Bytecode |
| --- | --- | --- |
| `ExecutorBenchmark`, both at once on one CPU: best and median ns | 1,776 and 2,582 | 1,391 and 2,287 |
| Five machines: the body's time at the preparers, relative to unchanged frames | 2.14 | 1.86 |
| The same in the workers | 2.05 | 1.66 |
| One group: samples of execution in the workers | 184, 184 | 207, 194 |

I had expected a third of all execution. But the body is half of an execution, and dispatch only a quarter of the body. The rest searches fields, copies values and builds keys.
Bodies are 7% of a member's time, so **the gain is about 1%**. That does not repay a second form of every procedure, and the next commit removes it.

## Without a gain

| Idea | Result |
| --- | --- |
| The JVM's default inlining; masked inline copies; `prefetchw` for allocation. One member each | The workers took 1,717, 1,766 and 1,791 samples, against 1,661 and 1,751. Default inlining more than doubled the compiler's time |
| Copying a partition's entries together before its sort | 173 ns an entry in place of 181, in a loop |
| Copies of a fixed length in the flush | 113 to 141 ns in place of 95. Copying a single byte still took 80, so that pass waits for memory |
| Hashes beside the slots of a command's table | What the probes saved, the larger table cost |
| One live command a round, in place of three, for warmer code | The same time for each execution, and a quarter more on the executor loop |
| Supplying values every 7 ms in place of 3 | No difference beyond the noise of two runs |
| One sequential pass over a site's heads | Not built. [The order of backlogs](storm-order.md) took the disk's reads to 9,000 to 28,000 a second, far below the device's limit. The pass would save about 3% of CPU time on the benchmark's store, and by my estimate nothing for a site of 5,800,000 pallets |
| Installing entries that a worker has laid out | Not built. By the profile it moves about 1% from the executor loop to the workers, and saves little |

## What stands in the way

A core of these machines has 1 MiB of cache to itself, and little of the shared one. In a loop over only 3 MB, an entry of 112 bytes took 75 ns to visit in key order, with prefetching.
A block's objects take 2 to 3 MB and a flush unit far more, so each stage pays that again. A member also allocates 2 GB a second, in over a hundred methods of which none has 7%.

| Share of a member's time on five machines, with the first of these changes and the bytecode | % |
| --- | --- |
| Live commands and backlog in the workers | 25 |
| Preparing a share of the backlog, a fifth of it reading the store | 22 |
| Sorting and flushing | 14 |
| The feed, the links and Raft | 15 |
| The executor loop | 10 |
| Supplying values; the write log; the readers | 4; 3; 2 |
| Collection and compilation | 4 |

Across those, compression takes about 12%, system calls about 12%, and execution 14%. Halving any one of them would not give the third that the target needs. That takes more members as homes, or live writes that only one member executes and encodes.
