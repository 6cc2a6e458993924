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
| Before (14823d9b) | 363 | 1.3 | 5.57 | 5.57 |
| Arrays, and the executions of shared writes | 318 | 1.0 | 3.79 | 2.94 |
| Also batched cold reads, by another change, and the sort below | 328 | 1.17 | 2.94 | 3.2 |
| Also a lookahead that ends | 298 | 0.47 | 2.57 | 2.6 |

The last two rows are scaled by the links, the feed, Raft and the main loop only, and the third has no fetch threads any more.

**A stale key never healed.** The arrays alone hardly saved any decompression. Headquarters changes a site's hot keys twice a second. The home prepared each block on the speculation of the link's previous one, which was always
still unapplied, so the wrong value went from block to block for the whole storm. A link now gets a second block prepared only while the other links' blocks are fewer than the member applies in 150 ms. With 24 links a member,
that is seldom, and the home then does not copy the block's changes either.

**The sort** copies its keys into one array first, and the flush reads each entry once, in prefetched batches. Sorting and copying went from 0.84 µs to 0.46 by the profile.

## The home executed cold writes twice

The home found a block's cold keys by running it with every cache miss taken as absent. A move of a cold pallet thus ran once into its rejection, message included, and again after the batched read: 28 executions for 20 writes.

| Option | Decision |
| --- | --- |
| Abort an execution at its first miss | Not built. It still binds the arguments twice, and a new id, which is a fifth of the misses, would then run twice too |
| **Build the keys of a procedure's leading reads from the arguments** | Chosen. `Footprint` already followed such keys for writes. One batch reads them and the sessions before the first pass. It costs 0.4 µs a write at the home, and overlaps the cache's memory misses too |

Executions per 1,000 writes at each member fell from 298 to 227, and the preparers' time from 3.34 µs a write to 2.16, or 2.7 when scaled as above. Every block without a hint takes the same path, live ones included.
