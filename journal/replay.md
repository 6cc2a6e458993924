# Replay

## Problem

Every commit that lands ahead of the tail invalidates it in principle. Redoing the tail per frame is quadratic: with one textbook rebase per
20 ms frame, a hot-key tail of 12,000 took 62,000 replays and 0.27 s of CPU, and one of 120,000 took 18,800,000 replays and 110 s (new writes
kept arriving during its 250 s). The view also shares an event loop with requests, and a day's tail does not fit in memory.

Goals: ten times the tail for at most twelve times the CPU, up to 4,000,000; no replay when nothing conflicts; at most 2 s stale at 400,000.
**The second is met. The other two are missed at the benchmark's defaults:** CPU grows 13 to 40 times, and the view is 8 to 18 s stale.

All figures are from `bench replay` on a shared 32-core AMD EPYC virtual machine with SerialGC. The load average was 10 to 14 for the first
table and 25 to 115 for the rest, so wall-clock figures are pessimistic and CPU figures include contention for caches. They need repeating on an
idle machine.

## Design

Alternatives in this table were rejected by reasoning, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Finding invalid writes | A change marks only the key's next access with the value that it read; the visit compares and passes the difference on | Marking every reader, or a pointer from each reader to its source: one commit would visit 400,000 readers of an unchanged value |
| Chains | Writers and readers apart, each a linked list under a treap | One list: finding the previous writer, or a position in the middle, is unbounded. One B+ tree on (key, stamp): a search per access in every replay |
| Order of the tail | Per origin, plus a queue of the writes to visit | A global order, which nothing needs and in which a vector does not cover a prefix |
| Publication | Modify in place, and save a key's published value on first touch | Generation numbers: unnecessary once cleanup must end before the next pass |
| Scans | Two flags per index entry, ORed up the tree | Skipping read-only, unpublished and dead keys one by one |
| After a snapshot | Replay everything | Comparing every key: the same base reads, and blind to changed subscriptions |
| Memory | Native pages with a bounded cache over scratch files | Heap pages: copied by collections. `mmap`: unbounded resident size, and not simulable |

The property test compares reads, scans, predictions, notifications and the exact sequence of replayed writes with textbook replay, during passes
too. 5,000 seeds passed with the first page format and 1,500 with the present one.

## Wrong guess: the cost of a step

The estimate was 1 µs per append and 1.5 µs per replay. The first version took 7 to 12 µs per append and 16 to 19 µs per committed write. Half of
the disjoint profile was B+ tree descent, about 1.4 µs each and ten per write, nearly all cache misses. In the hot-key profile, a quarter was the
path from an address to a checked `ByteBuffer`.

Drain CPU seconds at `--tail 400000 --cpu-share 1 --commit-rate 200000`, three runs each, versions alternating, with a hand-coded stand-in for
the executor:

| Version | Disjoint | Hot key |
| --- | --- | --- |
| A `ByteBuffer` per slab, binary search over whole keys | 6.5, 7.0, 7.7 | 7.2, 7.3, 8.3 |
| Pointers in the page table, one constant `MemorySegment` | 6.9, 7.8, 8.1 | 4.6, 5.2, 5.3 |
| That, and a page prefix with six-byte key heads in the slots | 5.7, 6.1, 6.3 | 4.9, 5.1, 5.1 |

Pointers gained 30% on the hot key and nothing on disjoint keys; heads gained 20% on disjoint keys and nothing on the hot key. The last version
with the real executor, under heavier load:

| Variant, not adopted | Disjoint | Hot key |
| --- | --- | --- |
| None | 7.1, 7.3, 7.6 | 5.8, 6.1, 6.5 |
| A 384 MiB cache, so no spilling | 6.0, 6.1, 6.4 | 4.6, 4.6, 5.0 |
| glibc tunables that ask for huge pages (not verified to take effect) | 6.0, 6.5, 6.6 | 5.6, 5.7, 6.7 |

At this size, not spilling saves 17 to 25%, which does not justify 110 to 180 MB more.

## Results

Defaults: 60,000 commits/s, half a core. Ranges are of three runs; the rest are single runs. No run had a violation.

| Shape | Tail | CPU s | Growth | Replays | Stale s | Textbook: CPU s | Replays | Stale s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disjoint | 40,000 | 0.41-0.49 | | 0 | 0.5-0.9 | 0.35 | 41,000 | 1.1 |
| Disjoint | 400,000 | 7.2-7.7 | 18 | 0 | 8-17 | 5.4 | 420,000 | 20 |
| Disjoint | 4,000,000 | 295 | 40 | 0 | 411 | not run | | |
| Hot key | 40,000 | 0.45-0.53 | | 43,000-68,000 | 0.6-1.5 | 0.24 | 50,000 | 0.8 |
| Hot key | 400,000 | 6.4-6.7 | 13 | 395,000-568,000 | 8-18 | 3.5 | 419,000 | 13 |
| Hot key | 4,000,000 | 133 | 20 | 4,888,000 | 191 | not run | | |

- The work is linear: replays stay at 1.0 to 1.7 times the tail. The cost of a step grows, from the CPU cache to memory to scratch files.
- At 4,000,000 the ids, which are random, make an index larger than the cache: the disjoint run loaded 26 million pages, and the hot-key run
  8 million. A first disjoint run of that size was stopped unfinished after 560 s, as was per-frame textbook replay of 120,000 disjoint writes.
- At 20,000 commits/s, which half a core sustains, growth from 40,000 to 400,000 is 12.7 (disjoint: 0.52 and 6.6 s) and 10.8 (hot key: 0.96 and
  10.4 s). Staleness at 400,000 is 0.07 s and 7.1 s.
- With a whole core at 60,000 commits/s, staleness at 400,000 was 0.6, 1.2 and 11.7 s (disjoint) and 4.4, 5.4 and 12.9 s (hot key). The last of
  each ran at load 79, the others at about 40.
- The worst case, a hot key of 400,000 with the upload at 600 writes/s for 20 s: 6 rebases, 1,842,000 replays, 12.0 s of CPU, 14 s stale.
- Coalescing by itself: scoped replay of a hot key with one rebase per frame took 0.34 s at 12,000 and 20.0 s at 120,000, 58 times as much.
- Scoping by itself gains no CPU in a fast drain: coalesced textbook replay drops committed writes for free and finishes in two or three rebases.
  Scoping gains freshness (994 publications in the disjoint drain at 20,000 commits/s) and bounded memory.
- An append with its execution costs 5 to 7 µs at 40,000 and 6 to 9 µs at 400,000.
- A call of 64 steps took 0.5 to 1.0 ms at p99 at load 40. Maxima of 12 to 26 ms there are unexplained: preemption, collections and closing a
  scratch file are all candidates.

## What would close the gap

- Staleness on a hot key is two passes. The executor alone takes about 1 µs per write, so two passes over 400,000 on half a core are 1.6 s before
  any bookkeeping, which now adds about 3 µs. A pass needs most of a core as well as cheaper steps.
- A committed write costs three index descents per key: its change, its flags and its removal. Dropping a committed prefix in bulk, with an index
  per segment of the tail, would remove them, at the price of merging indexes in reads.
- Index pages are never merged. After the disjoint drain of 400,000, the 20,000 writes accepted meanwhile held 103 MB of pages.
