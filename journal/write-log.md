# The write log

## Problem

Release 0.1.0 kept effects, not writes. Five offline moves of a pallet arrived as one change without principal, time or procedure, and a restore lost everything
since the backup. Verdicts were also most of a backlog's effect bytes, and compaction rewrote them repeatedly.

## Storage

A member logs each executed command as it was uploaded, with only the verdicts that differ from their predictions. Large verdict runs in the store are references to
that log, so it lies in the store's directory, and checkpoints and repairs treat both as one. A record first ended at any section. It now ends only between commands,
because the sections of a command share a memory budget and their verdict runs, and a replay must reproduce both.

## The history index

Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Each write logs the previous version of its records | No index at all, but a blind write would have to read, and a swept tombstone loses the chain's head |
| A second RocksDB, keyed by record and CSN | Brings back the compaction that the log removed, and needs its own checkpoint, repair and retention |
| One run of postings in each batch | 14 days have 240,000 batches, and a look-up would read all |
| The same, and a batch's run absorbs 16 smaller ones | No I/O on the writing side, and the index is truncated and copied with the log |

A posting is a 56-bit hash of the key and a CSN, in 8 or 9 bytes. A run of 131,072 postings is final, so a busy log stores each posting once, and a look-up reads two
records for each 5 s batch. That is linear in the retained log: a rarely changed record in a full 64 GiB log needs about 17,000 reads, which was not measured.
Runs of runs would be the next step. The hash was first 48 bits beside a page number, but members that copy each other's records must page the postings again.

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

## Cost to commits

`bench commit --workload standard --sites 120 --writes 12000000`, all five members on one 32-core machine, in alternating runs. The baseline is 19c0dae with
`CommandLogger.addCommand` doing nothing, so it stores verdict runs whole. The other has the log, the index and the archive.

| | Without | With |
| --- | --- | --- |
| Verdicts/s | 568,000; 622,000; 676,000 | 516,000; 540,000; 604,000 |
| CPU of the members, s | 452; 421; 406 | 492; 497; 446 |
| Disk bytes per write at a follower | 94 | 112 |

The median falls by 13%, and **the limit of 5% is missed**. The members share the cores here, so the logger's CPU time, about 0.8 µs a write, costs throughput although it
is off the executor loop. The shares of log, index and archive were not measured separately, nor was the logger's later prefetching. The expected saving in compaction does not
show in a 20 s drain, for which compaction is deferred.
