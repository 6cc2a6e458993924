# The commit pipeline

## Problem

The goal is 1,000,000 verdicts/s, also with only three cores for each member. That allows about 3 µs of CPU per write for everything.
**The goal is missed: a write costs 9.6 µs in the standard workload and 14 µs in the reservations.** The design, the measurements and the
next steps follow.

## Decisions

| Decision | Why | Not chosen (argued, not built) |
| --- | --- | --- |
| A worker runs a whole command speculatively. The serial stage runs a write again only if a value that it read differs | One execution per write. In the standard workload 0.7-1.3% run again serially | Prefetch only, which executes everything twice. An execution costs about 1 µs, so the serial stage alone would cap the rate near the goal |
| A command waits for earlier commands of its replica sets before it is speculated | One site's blocks share their hot keys, so overlap would be repeated serially | Speculating on top of uncommitted commands. It would lift the one-core limit per site |
| A cache miss counts as absent, and all misses are read after the pass | Most misses are new ids, so the guess is right and the reads are batched. The same repair as above fixes a wrong guess: 5-11% extra executions in the reservations, 100% when cold | A read at each miss |
| The cache is a ring of byte arrays with a chained index | No object per record, eviction without index work, and validation from the bucket alone | A hash map per generation, where an absent key probes all of them |
| The retained log stores the flushed generations | They are already sorted and coalesced, and one boundary makes log and store agree after a crash | Logging each block, which sends a returning site every version of a hot key |
| Views merge unflushed changes over a store snapshot | Reads and duplicate look-ups never force or await a flush | Flushing before a scan, which shrinks the generations under read load |
| The leader lists expired verdicts in a command | Execution needs no range scan | Each member scanning on a command that holds only a time |

## Measurements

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

## Next steps, by expected gain

1. **Replicate effects.** Speculation and store reads are half the cost, and all five members pay them. If only the leader executed, or
   each member speculated a fifth of the commands and shared the results, the group's total would fall by about 40%.
2. The serial stage's 1.1 µs caps the rate near 900,000/s on any number of cores. It visits per-write objects that another core built.
   Building verdict runs on the worker, with CSNs relative to the command, would leave it only validation and installation.
3. Cold reads cost 60 µs each with a block cache that small. That run was not profiled. Values supplied by the site would avoid the reads.
