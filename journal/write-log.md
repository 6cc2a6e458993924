# The write log

## Problem

Release 0.1.0 kept effects, not writes. Five offline moves of a pallet arrived as one change without principal, time or procedure, and a restore lost everything
since the backup. Verdicts were also most of a backlog's effect bytes, and compaction rewrote them repeatedly.

## Storage

A member logs each executed command as it was uploaded, with only the verdicts that differ from their predictions. Large verdict runs in the store are references to
that log, so it lies in the store's directory, and checkpoints and repairs treat both as one. A record first ended at any section. It now ends only between commands,
because the sections of a command share a memory budget and their verdict runs, and a replay must reproduce both.

## The history index

The last two options were built; the others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Each write logs the previous version of its records | No index at all, but a blind write would have to read, and a swept tombstone loses the chain's head |
| A second RocksDB, keyed by record and CSN | Brings back the compaction that the log removed, and needs its own checkpoint, repair and retention |
| One run of postings in each batch | 14 days have 240,000 batches, and a look-up would read all |
| The same, and a batch's run absorbs 16 smaller ones | No I/O on the writing side, and the index is truncated and copied with the log. But a busy log's runs are too large to merge, so a look-up read every batch |
| One leaf in each batch, and a summary of every 16 nodes | Chosen. A summary holds only hash prefixes, and nothing waits for it, so it is built after a drain |

A posting is a 56-bit hash of the key and a CSN, in 8 or 9 bytes. The hash was first 48 bits beside a page number, but members that copy each other's records must page the postings again.

The index alone, with 80 million postings of 400,000 keys in 400 batches, on a saturated machine. The 30 keys that were looked up had changed about ten times each.

| | Leaves only | With summaries |
| --- | --- | --- |
| Look-up, median and maximum | 59 and 213 ms | 0.9 and 45 ms |
| Bytes for each posting | 8.6 | 9.8 |
| CPU time for each posting | 52 ns | 132 ns |

## Archiving

| Option | Assessment |
| --- | --- |
| Archive the feed's effects | A replay needs no execution, but they are coalesced, so it could not stop at a chosen CSN, and they lack the sessions |
| Copy sealed segment files | The lag is up to 64 MiB, and positions differ between members |
| Every member archives | No hand-over, but five times the storage |
| The leader appends records, keyed by CSN | Chosen. Overlap after a change of leader is harmless, so it needs no fencing |

Truncation does not wait for the archive: a dead mount must not fill five disks at once. The alert fires hours before a gap can arise.

A replay executes again and compares every verdict. It replayed 1.9 million writes of the standard workload in 28 s on a busy machine. The guess that the
command's first-tier compiler was to blame was wrong: with the optimizing compiler it took 27.6 s in place of 28.9 s. It is one thread, and its profile is flat.

An incremental backup compares bytes, not names or manifests: members number their table files independently, and a damaged base must not spread.

## Reading

Among 50 million writes of the standard workload, on 8 cores, the Java client read 167,000 writes/s page by page, and 529,000 with four pages in flight. Histories took 27 ms at the
median and 63 ms at most. Among 2 million writes they took 10 and 40 ms. In that smaller run the log had 38 bytes a write and the archive, which has no index, 28.

One request at a time alternates between the member's encoding and the client's parsing, at 360 bytes of JSON a write. The member's profile has no method above 11%.
`LogReader` therefore requests six ranges of CSNs ahead. At b63b327d, among 12 million writes on 24 cores, it read 932,000 writes/s against 230,000 page by page, and histories took 12 ms at the median and 64 ms at most.

## Cost to commits

`bench commit --workload standard --sites 120 --writes 12000000`, all five members on one 32-core machine, in alternating runs. The baseline is 19c0dae with
`CommandLogger.addCommand` doing nothing, so it stores verdict runs whole. The other has the log, the index and the archive.

| | Without | With |
| --- | --- | --- |
| Verdicts/s | 568,000; 622,000; 676,000 | 516,000; 540,000; 604,000 |
| CPU of the members, s | 452; 421; 406 | 492; 497; 446 |
| Disk bytes per write at a follower | 94 | 112 |

The median falls by 13%, and that build missed the limit of 5%. The members share the cores here, so the logger's CPU time, about 0.8 µs a write, costs throughput although it
is off the executor loop. The shares of log, index and archive were not measured separately, nor was the logger's later prefetching. The expected saving in compaction does not
show in a 20 s drain, for which compaction is deferred.

The logger compressed blocks that had arrived compressed, and kept 16 bytes for each posting in one growing array. It now copies a large block once, and keeps postings encoded. The two changes were not timed apart.
The same comparison at d94376b3 ran on a contended host, in this order:

| Run | Log, index and archive | Verdicts/s | CPU of the members, s | Wait for the host's CPUs, s | Disk bytes per write at a follower |
| --- | --- | --- | --- | --- | --- |
| 1 | Without | 524,000 | 441 | 379 | 91 |
| 2 | With | 319,000 | 521 | 711 | 111 |
| 3 | Without | 316,000 | 468 | 939 | 93 |
| 4 | With | 529,000 | 437 | 287 | 106 |
| 5 | Without | 393,000 | 455 | 406 | 92 |
| 6 | With | 499,000 | 430 | 211 | 108 |

The rate follows the host and not the log, so **these runs neither show a cost nor exclude one of 5%**. The threads' own times are steadier. In the run of b63b327d above, on a quiet host, the members used 433 CPU-seconds in the drain.
The loggers used 15.6 s, which is 0.26 µs a write, the archive 1.3 s, and the flush loops, which also write the store, 12.1 s. That leaves out the garbage that logging makes, and the smaller verdict runs that it saves.

## Further measurements

In the run of 12,000,000 writes that [the guide](#the-rate-of-reading) reports, the log and its index took 39 bytes a write. The threads that encode the log and write the archive took 3.9% of the members' CPU time. The thread that writes both the log and the store to disk took another 2.8%.

With 52,000,000 writes, and the client on another 8-core machine over TLS, the reader got 297,000 writes/s, and the slowest history took 56 ms.

## The rate of reading

These are from one run of `oxbow bench commit --workload standard --sites 40 --writes 12000000 --read-log`. Five idle members and the Java client shared 24 AMD EPYC cores, and the log was in the page cache. The [journal](#cost-to-commits) has the log's cost to commits.

| Measurement | Figure |
| --- | --- |
| Reading with `openLog` | 932,000 writes/s |
| Reading with `getLog`, one page at a time | 230,000 writes/s |
| The newest 100 writes of a record: median, p99, maximum | 12 ms, 43 ms, 64 ms |
| Size of the archive | 28 bytes a write |
