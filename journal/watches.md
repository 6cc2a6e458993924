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
