# Watches

## Problem

The change feed shows only commits, so a screen at a cut-off site saw none of the site's own writes. A tentative view has no log to follow: a rebase can change or
remove any tentative value, and two nodes of one site pass through different views.

## Options

| Option | Why not, or why |
| --- | --- |
| A queue of events for each watcher | Memory grows with slow watchers, and each write costs one step for each watcher. Not built |
| One list of changed keys for each partition | 1,000 watchers of different prefixes would each pass over every change. Not built |
| One list of changed keys for each watched prefix, with a cursor in the client | Chosen. A page reads the keys' present values, which is the coalescing. The stream and the long poll are the same call, so the clients reuse their failover |
| The change feed for the committed view | Each watcher would decode every frame on a site's main loop. Used only at commit nodes, which decode on reader threads |

The keys come from three places: an appended write's effects, a rebase's committed changes, and the keys that a pass freezes, which are those whose last writer it changes.
A rebase's keys are held until it is published, or a watcher would read the old value and never hear of the new one. They are then queued by reference and routed in slices, so publication stays constant-time.

**Failover sends the prefix again.** A CSN names the committed changes that a copy lacks, but the new node cannot know which tentative values the copy holds: a rolled-back key leaves no trace.
The clients therefore compare the new scan with their copy, and report only the difference.

## Measurements

1,000 streams, 500 writes/s over 1,000 records, on a machine with a load average of 15-35 (`watchers.py`).

| Version | Acknowledgement p99: none; 10 records each; all records each | Lag at the end, all records each |
| --- | --- | --- |
| First, on the shared disk, two rounds | 44, 14 ms; 58, 18 ms; 30, 21 ms | 54, 43 s |
| With shared reads and one JSON generator for a page, data in memory, three rounds | 12.3, 6.1, 10.0 ms; 9.8, 10.6, 9.9 ms; 10.9, 9.4, 8.8 ms | 3.4, 3.7, 3.2 s |
| At b63b327d, on 24 cores of a quiet machine and its disk, three rounds | 8.7, 4.9, 5.5 ms; 8.4, 8.4, 9.6 ms; 8.2, 6.5, 9.3 ms | 2.4, 2.6, 3.0 s |

The rows do not isolate either change. The first also started its load before the first copies were complete, which take 16-19 s in the second, and its p99 followed the disk's other users
more than the watchers. The limit of a fifth of the loop is what protects writes: in every row, a hundred times the demand cost the watchers time, and the writers none.

Without the frozen keys, every rebase has to reset every watcher. The simulator counted 2,599 resets in 8 seeds that way, and 354 in 24 seeds with them.
A watch of 1,000 records had no reset while a tail of 200,000 writes healed.

## Mistakes

- A committed watch first had the guarantees of a committed read. After one tentative write by the same client it then failed with `session_ahead` for the whole outage. The test on
  real processes found this; the simulator's watchers send no token. It now waits only for the token's CSN.
- A stream that breaks just after `reset` would resume at its old cursor with an empty copy. The event clears the last id.

## Timings on a local cluster

Watches cost a node almost nothing while nobody watches. The metrics `site_watch_ranges`, `site_watch_changes`,
`site_watch_records` and `site_watch_resets` show the watches' load.

`tools/bench/scripts/watchers.py` sends one site node 500 writes/s over 1,000 records and 250 reads/s, beside 1,000 streams at the same node. Each range spans three alternating rounds of 10 s,
with all nodes and the Python clients on 24 cores and one disk.

| Each watcher follows | Acknowledgement p99 | Read p99 | All first copies | Lag when the load ends |
| --- | --- | --- | --- | --- |
| No watchers | 4.9-8.7 ms | 2.1-4.2 ms | | |
| 10 records | 8.4-9.6 ms | 4.8-5.8 ms | 0.9-1.1 s | 0.02 s |
| All 1,000 records | 6.5-9.3 ms | 3.6-5.7 ms | 11-14 s | 2.4-3.0 s |

`tools/bench/scripts/watch_timings.py` times single calls at a cut-off site (medians of one run), here on a busy 32-core machine with the data in memory (`TMPDIR=/dev/shm`), so no figure includes a sync.
The small case runs first, before the JIT compiler has finished.

| Call | 1,000 tentative records | 200,000 |
| --- | --- | --- |
| A write | 5.8 ms | 1.0 ms |
| A write, until a waiting watcher has it | 5.7 ms | 1.8 ms |
| First copy of 100 records | 6.3 ms | 0.7 ms |
| First copy of all records | 26 ms | 3.4 s |
| A [dry run](../docs/reference/api.md#dry-runs) | 0.9 ms | 0.4 ms |

## Memory of a site node

A site node keeps 50,000 changed keys and 4 MiB of records for all watchers together. A watcher that needs an older key gets its records again.
