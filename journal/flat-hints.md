# What every member repeats for a backlog write

## Problem

A backlog write may cost each member 5 µs, and cost 9 to 14. One member executes a block, but the other four still decompressed it, built objects for each write and key, and executed every write that
shared a key with a write to a shared partition.

The profile of 230a952a on `bench commit --workload warehouse --records 10000`, with five members on 8 busy CPUs and no live load, in µs a write at each member:

| Stage | µs | Repeated at every member |
| --- | --- | --- |
| Executing the 10% of writes that hints left out, with their reads of the store | 2.6 | Yes |
| Preparing a fifth of the blocks | 2.3 | |
| Sorting, the feed log and table files | 1.8 | Yes |
| Decompressing and decoding the block and the hint | 1.0 | Yes |
| Validating keys | 0.7 | Yes |
| Verdicts and sessions; installing keys; the write log | 0.5; 0.4; 0.4 | Yes |
| Links, Raft, the feed, collection, compilation and the rest | 4.0 | |

I had expected the objects to be the largest item. It was the execution of the tenth, at 18 µs each, since those writes read cold keys and run cold code. With direct reads of a store larger than the caches, their reads alone took 6.7 µs a write.

## Options

| Option | Estimate | Decision |
| --- | --- | --- |
| Keep a block's effects as an opaque run outside the cache, and merge it after the storm | Saves the decoding and installation of keys, which take 0.45 µs once they are flat. Defers 1.8 | Not built. A spanning write or a write of headquarters reads a site's partition in nearly every block, so nearly every run would be opened anyway. Every read path, and the durability of a flush position, would change |
| Probe the recently changed keys in a block's sorted hashes | 0.02 µs in place of 0.3 | Not built. The put of a key loads its bucket anyway, and the bucket says whether the key changed. The executor now checks only that, in under 0.04 µs |
| Keep shared components in the hint, and discard the changed ones | Executes about 6% of the writes | Not chosen. One hot shared key takes all writes of its component with it, and a late change costs a final pass |
| **Send each shared write's reads and effects, and validate it by itself** | Executes those whose reads differ | Chosen. It needs no new validator: the execution enters `CommandWriteRunner` as if this member had speculated it |
| **Decode a hint into arrays, and the block only on demand** | 1 µs | Chosen |

`CommandPass` no longer has a hinted mode. `HintedUpload` is a kind of section, which hands single writes to the pass. Whatever is irregular about a block disables its hint and restarts the pass, so the rules for covered entries,
foreign sites and interrupted entries exist only for decoded blocks.

## Each change

`bench commit --workload warehouse --live-rate 0 --writes 3200000 --storms 2 --set pipeline.cache_bytes=536870912`, second storm, five members on 8 CPUs of a machine with a load of 60 to 120.
The same work took up to a third longer from one run to the next, so the last column is scaled by the stages that did not change. Counts are per 1,000 writes at each member.

| Build | Executions, of which the preparer has about 285 | Blocks decompressed, of 1.3 | Workers, fetch threads and executor, µs | The same, scaled |
| --- | --- | --- | --- | --- |
| Before (14823d9b) | 363 | 1.3 | 5.57 | 5.6 |
| Arrays, and the executions of shared writes | 318 | 1.0 | 3.79 | 2.7 |
| Also batched cold reads, by another change, and the sort below | 328 | 1.17 | 2.94 | 2.8 |
| Also a lookahead that ends | 298 | 0.47 | 2.57 | 2.2 |

Each row is one run. The scale is the time of the links, the feed, Raft and the main loop.

**A stale key never healed.** The arrays alone hardly saved any decompression. Headquarters changes a site's hot keys twice a second. The home prepared each block on the speculation of the link's previous one, which was always
still unapplied, so the wrong value went from block to block for the whole storm. A link now gets a second block prepared only while the other links' blocks are fewer than the member applies in 150 ms. With 24 links a member,
that is seldom, and the home then does not copy the block's changes either.

**The sort** copies its keys into one array first, and the flush reads each entry once, in prefetched batches. Sorting and copying went from 0.84 µs to 0.46 by the profile, or from 0.60 to 0.40 when scaled.

## The home executed cold writes twice

The home found a block's cold keys by running it with every cache miss taken as absent. A move of a cold pallet thus ran once into its rejection, message included, and again after the batched read: 28 executions for 20 writes.

| Option | Decision |
| --- | --- |
| Abort an execution at its first miss | Not built. It still binds the arguments twice, and a new id, which is two fifths of the misses, would then run twice too |
| **Build the keys of a procedure's leading reads from the arguments** | Chosen. `Footprint` already followed such keys for writes. One batch reads them and the sessions before the first pass. It costs 0.4 µs a write at the home, and overlaps the cache's memory misses too |

Executions per 1,000 writes at each member fell from 298 to 227, and the preparers' time from 3.34 µs a write to 2.16, or 2.7 when scaled as above. Every block without a hint takes the same path, live ones included.

## Rejections, and blocks that compress well

`bench commit --workload reservations --live-rate 0 --writes 3000000` rejects 36% of its writes, as their sites predicted. Its profile showed two faults that the warehouse workload hides. One run each, in µs a write:

| Fault | Change | Before | After |
| --- | --- | --- | --- |
| Each rejection was parsed, to compare it with its prediction for the write log. So every block was decompressed | The home compares, and only a mispredicted write is parsed | 0.37 in the workers, and 0.50 in the write log | 0, and 0.34 |
| Compression by columns made 8% of the writes' blocks smaller than `pipeline.prepared_block_bytes`, so every member executed them | The setting is an uncompressed size | 0.48 in the workers | 0 |

## A lagging member lost every hint

The hint store evicted its oldest entries. For a member that lags by more than the store holds, those are exactly the ones that it needs next. On five machines, a member that had lost half of its CPU time to its host
filled its 128 MiB, and then missed 7,594 hints and used 1,324. It executed every block with its cold reads, on 2.9 cores, and fell further behind.

| Option | A member that lags by twice its memory keeps | Decision |
| --- | --- | --- |
| Evict the oldest, as before | No hint | The fault |
| Refuse the newest | Half | Not enough. By my estimate, such a member settles at about 60% of the group's rate, although with all hints it would keep up |
| **Write the overflow to a scratch file, and refuse the newest beyond that** | All | Chosen. Only a member that lags writes it, at about 62 bytes a write |

In a local storm, I stopped one member for four fifths of the time. It spilled about 2,200 hints and missed fewer than 50, and the answers were right.

## Tried or estimated without a gain

| Idea | Result |
| --- | --- |
| Blocks of 256 KiB in place of 128, to halve the work for each block and session | 8.23 µs a write with either, and the drain took 14.9 s in place of 11.9, since fewer blocks fit admission's least budget |
| One member flushes a generation, and ships its table files and chunks | Not built. Sorting and encoding now take 0.8 to 1.0 µs, of which four fifths could be saved. Each member would send and receive about 90 more bytes a write, which I estimate at 0.3 µs with TLS, and 0.6 through a software tunnel. It would also need generation boundaries in the log, and would copy one member's faults into all five stores |
| A faster zstd level for hints | Not built. Decompression takes 0.18 µs, and the additional bytes would cost about as much on the links as the level saves |

## Roofline

The warehouse run above, after all of these changes, in µs a write at each member. The same machine had needed 15.7 before them and before the batched reads.

| Stage | µs | Floor |
| --- | --- | --- |
| The home: executing, 0.9; cold reads, 0.5; predicting keys, 0.2; encoding and compressing the hint, 0.35; decoding and later passes, 0.2 | 2.2 | The interpreter and the reads |
| Workers: decoding the hint, 0.5; the 6% outside components and the 2% that run again, 0.4; verdicts and sessions, 0.3; validation, 0.1; stale blocks, 0.1 | 1.5 | Two thirds remain even with opaque effects |
| Sorting, the feed log and table files | 0.9 | 0.5 to 0.8 with shipped files |
| The executor loop | 0.6 | 1,600,000 writes a second on one core |
| The write log; the feed | 0.25; 0.3 | |
| Links, Raft and the main loop | 1.2 | Mostly for each round, and this run made rounds of few blocks |
| Compilation, collection and the rest | 1.3 | Compilation, 0.6, ends in a longer run |
| All | 8.2 | |

No repeated item is above 0.3 µs any more. On five machines with 40,000 live writes a second, a member without homes spends more on live writes than on backlog: it executes each of them, at 9 µs, and takes about 30 more to decode, install, log and flush it.
Sending live blocks' executions in the format of `PreparedExecutions` is the next design to try.
