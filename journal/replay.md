# Replay

## Problem

Every commit that lands ahead of the tail invalidates it in principle. Redoing the tail per frame is quadratic: with one textbook rebase per
20 ms frame, a hot-key tail of 12,000 took 62,000 replays and 0.27 s of CPU, and one of 120,000 took 18,800,000 replays and 110 s (new writes
kept arriving during its 250 s). The view also shares an event loop with requests, and a day's tail does not fit in memory.

Goals: ten times the tail for at most twelve times the CPU, up to 4,000,000; no replay when nothing conflicts; at most 2 s stale at 400,000.
The first design met only the second. [The second design](#second-design-cheap-commits) meets the first too, and the third on disjoint keys.
Staleness on a hot key was missed until [counters were shifted](hot-keys.md).

The figures of the first design are from `bench replay` on a shared 32-core AMD EPYC virtual machine with SerialGC. The load average was 10 to 14 for the first
table and 25 to 115 for the rest, so wall-clock figures are pessimistic and CPU figures include contention for caches. They need repeating on an
idle machine.

## First design

Alternatives in this table were rejected by reasoning, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Finding invalid writes | A change marks only the key's next access with the value that it read; the visit compares and passes the difference on | Marking every reader, or a pointer from each reader to its source: one commit would visit 400,000 readers of an unchanged value |
| Chains | Writers and readers apart, each a linked list under a treap | One list: finding the previous writer, or a position in the middle, is unbounded. One B+ tree on (key, stamp): a search per access in every replay |
| Order of the tail | Per origin, plus a queue of the writes to visit | A global order, which nothing needs and in which a vector does not cover a prefix |
| Publication | Modify in place, and save a key's published value on first touch | Generation numbers: unnecessary once cleanup must end before the next pass |
| Scans | Two flags per index entry, ORed up the tree | Skipping read-only, unpublished and dead keys one by one |
| After a snapshot | Replay everything. Later reversed ([snapshots.md](snapshots.md#the-rebase-after-a-snapshot)) | Comparing every key: the same base reads, and blind to changed subscriptions |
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

## Results of the first design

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

## Second design: cheap commits

An idle machine did not change the picture: 176 s (disjoint) and 99 s (hot key) at 4,000,000. The algorithm was linear and the layout was not. A
committed write cost three B+ tree descents per key, each a random page load once the tree outgrew the cache.

**Roofline.** Removing a disjoint write must read about 340 bytes of nodes in tail order and probe a hash table for two keys: about 0.3 µs at
10 GB/s and one overlapped memory miss per key. A replay must run the executor, which takes 0.85 to 1.5 µs with `Write.wrap`
([evaluator.md](evaluator.md)).

| Cost | Change | Rejected by reasoning |
| --- | --- | --- |
| Finding a key | A hash table on the heap, in 256 parts so that a resize is short | Hash pages in the page cache: extendible hashing has no bound under colliding keys |
| Deleting from the ordered index | A B+ tree per generation, never deleted from, with liveness in a byte array | Merged sorted runs: fewer seeks per scan, but rewriting during the drain. No ordered index: the first scan would sort the tail |
| Changes of keys that only committed writes use | Remove the committed writes first, and skip such changes | |
| One comparison per committed write in a chain | The last committed output becomes the key's observed base, compared once | |
| Size-class pages, which `free` had to load and dirty | Bump allocation per kind of object, counts outside the pages, 16 KiB pages | Keys and inputs inside each write's record: denser, but a large record is copied for each reader |
| A treap for the visit queue | A binary heap with a slot for its first element | |

These six went in together (cf0a7ec), and their separate gains were not measured. Drain CPU seconds
of `disjoint`, single runs on three CPUs of a busy machine unless marked:

| Version | 40,000 | 400,000 | 4,000,000 |
| --- | --- | --- | --- |
| First design | 0.44 | 5.46 | 176 (idle machine) |
| cf0a7ec | 0.07 | 0.81 | |
| The same, idle machine, six runs | 0.055-0.070 | 0.68-0.80 | |
| Look-ups of changes in a branch-free batch of 64, three runs | 0.075-0.088 | 0.79-0.86 | 10.0, under a profiler |
| Batched hash removals, and a bit set of empty scratch files (8d3f3df) | 0.080 | 0.73 | 7.55 |

At 4,000,000 the profile had given the hash removals 10% and the search for an empty scratch file 9%, with closing it. The batch of look-ups shows
no gain at 400,000 by itself.

Failed attempts and wrong guesses, at 400,000:

- The estimate for a committed write was 0.5 µs, and it is 1.8. The profile is flat: about 150 field accesses through the page table, and caches that
  go cold between frames 20 ms apart.
- `sun.misc.Unsafe` in place of `MemorySegment`, whose checks are visible in profiles: 0.77 against 0.78 s on disjoint keys, and 4.2 against 4.5 s
  of staleness on the hot key. Not worth an API that is being removed.
- SerialGC with a 16 MB young generation, as on a site, in place of ZGC: 2.9-4.2 against 3.3-4.2 s of staleness, six runs each on an idle machine.
- Appends hardly gained, 5 µs against 6 to 8. The executor is 36% of one, and the insertion in the ordered index 32%.

## Results of the second design

At 8d3f3df with the defaults, on three CPUs of a busy machine, both shapes running at the same time. Ranges are of three runs, and textbook figures of
one. Growth is of the medians. No run had a violation.

| Shape | Tail | CPU s | Growth | Replays | Stale s | Textbook: CPU s | Stale s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Disjoint | 40,000 | 0.067-0.112 | | 0 | 0.003-0.009 | 0.36 | 0.66 |
| Disjoint | 400,000 | 0.79-0.83 | 10.1 | 0 | 0.008-0.018 | 4.8 | 9.5 |
| Disjoint | 4,000,000 | 8.4-9.1 | 11.1 | 0 | 0.02-0.28 | not run | |
| Hot key | 40,000 | 0.34-0.52 | | 41,000-68,000 | 0.3-0.9 | 0.36 | 0.56 |
| Hot key | 400,000 | 3.1-3.5 | 7.8 | 0.8-1.1 million | 4.0-5.2 | 3.4 | 7.2 |
| Hot key | 4,000,000 | 34.8-34.9 | 10.1 | 9.8-10.8 million | 36-41 | not run | |

- The first disjoint step is close to the limit: one of the three pairs grew 12.2 times, and cf0a7ec grew 9.8 to 14.5 times on an idle machine.
- The hot key's CPU time is half of the drain's length, because the view now keeps up with the commits and spends the rest of its share on
  replays. Its growth shows only that. Staleness is the figure that measures its cost.
- With `--cpu-share 1`, the hot key at 400,000 was 2.0, 2.3 and 3.1 s stale.

`bench long-tail`, single runs with all processes on three CPUs, so the times say little. The two builds also differ in the site and the commit group.

| Build | Backlog | Site node, peak MB | Restart s | Heal s | Site's CPU s during healing |
| --- | --- | --- | --- | --- | --- |
| d8013a7 | 400,000 | 375 | 25 | 36 | 40 |
| 8d3f3df | 400,000 | 353 | 27 | 31 | 33 |
| 8d3f3df | 12,000,000 | 1,630 | 149 | 298 | 385 |

- A restart shows no gain. It executes every write again, and its profile is flat: 56% execution with its reads, 31% recording it.
- During the long drain the view took a third of a node's CPU time, and about half of that was page loads and evictions. Replays of shared records are
  sparse, and unlinking an access dirties its treap neighbors far ahead in the tail. Smaller pages would suit both, and were not tried.
- **That run failed `AlwaysWritable`**: four writes waited 15 to 16 s, partly while a profiler was attached to one node. It gave no wrong answer. Rebases
  of 560,000 commits took about 12 s each. A session's writes wait while a rebase inserts one of its writes, which may be the cause; it was not
  reproduced.

## The miss: staleness on a hot key

A frame that arrives just after a pass has begun waits for that pass and its own. At half a core and c µs per replay, the first takes 0.8c seconds,
and the second nearly as long, so 2 s needs c of at most 1.3. That is the executor alone. A replay now takes about 3 µs, of which the executor with
`Write.wrap` is 40 to 45%, page loads and evictions 5%, and the rest flat bookkeeping. No layout can meet the target at this share of a core. What could:

- Not executing. A write that only adds to a number could record the range of inputs for which its outcome holds, and a chain could be shifted by the
  difference without a replay. That needs the evaluator to track linear arithmetic.
- Compiling procedures to JVM classes, and keeping bound arguments between the executions of one write.
- More of a core. A site runs the first 500 ms of each pass unpaced, which the benchmark does not.

## Huge pages, and a second look at the hot key and the restart

A quarter of a restart's main loop is at loads that miss the cache: hash probes, treap parents, values and keys. Execution is 54% with those, and recording 31%.
So slabs were mapped in pairs with `MADV_HUGEPAGE`. Two simultaneous pairs of `bench replay --tail 400000` for each shape showed no gain, and it was not kept.
Whether the kernel, and the host below it, granted huge pages was not checked.

| | Small pages | Huge pages |
| --- | --- | --- |
| Disjoint, drain CPU s | 0.87, 0.90 | 0.89, 0.96 |
| Hot key, stale s | 4.1, 4.7 | 4.3, 4.2 |

In the hot key's profile the executor is 36% of the drain, page loads and evictions 10%, and removals 10%. The conclusion above stands: only not executing reaches 2 s.

## Range reads and the page layout

The rows that a range read returns are ordinary reads. The write also joins the chain of its prefix's readers, with the end of the interval that it covered: its last row,
or the prefix's end if it found fewer than its limit. Once a row may have appeared under a prefix, the rebase visits that prefix's later readers. Each lists its interval
again, and runs only if a row there is new to it (`PhantomTracker`). Deletions that commit as predicted cause no visit.

A queue's readers would each skip all earlier deletions. `engine.LiveKeyCache` remembers which intervals hold no row, across reads and rebases. The commit group uses the same class.

| Structure | Layout | Cost of a committed write |
| --- | --- | --- |
| Writes, accesses, keys, values | Separate pages for each, filled in tail order | A sequential read of its nodes. Its body and values are freed unread |
| Values of 256 bytes or more | A delta from the key's previous value, with a whole copy after at most 64 | One reference count |
| Keys by hash | Open addressing, probed in batches of 64 | Two probes per key |
| Keys in order, for scans | A B+ tree per generation of up to 131,072 keys. A scan merges them | One flag. A tree is freed whole |

- A page is returned with its last object, so a key that stays in use holds its page until the tail no longer touches it. The files may stay
  until the tail fits in half the cache.
- One view addresses 64 GiB, about 80 million writes.

## The benchmark's method

It builds a tail of `reserve_stock` writes with the real executor, then commits it in real time at 60,000 writes/s while other sites commit
1,000 writes/s and 1,000 new writes/s arrive. Rebases are paced to half a core. The committed state is in memory: there is no network, log or
store. With `disjoint` each write has its own SKU. With `hot-key` all share one, which the other sites change too. Samples of every published
view, and all of the last one, are checked against the arithmetic of a sequential run.

`--shape merge` commits nothing. It merges a second tail of the same length into the first, on the same 1,000 SKUs, and checks the final stock.
With `--no-coalescing`, each 8,192 writes get a rebase of their own.

| Field | Meaning |
| --- | --- |
| `cpu_seconds` | CPU time within the view's calls during the drain, without garbage collection |
| `executions`, `replays` | All runs of writes; and the repeated runs together with the shifts |
| `max_staleness_seconds` | The longest time from a frame's arrival to its publication |
| `initial_cache_bytes` | The view's memory with the whole tail |
| `max_rss_bytes` | The whole process, with the expression compiler and the frames that wait for the view |
