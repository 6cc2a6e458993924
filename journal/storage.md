# The segment log and the store

Figures come from throwaway programs on a shared 32-core virtual machine (ext4, load average about 5).

## Cheap syncs without large files

**Problem.** A sync that grows a file also journals its size. Preallocated segments avoid that, but
900 nodes with two logs and a spare 16 MiB segment each would take 56 GiB while idle.

The log writes zeros ahead instead, in steps that grow from 16 to 256 KiB, after it has reported the
sync. It skips this after syncs over 32 KiB, where writing each byte twice would cost more. Append and
sync of 200 bytes, three alternating runs of 2,000:

| Variant | p50 µs | p99 µs |
| --- | --- | --- |
| Growing file | 307, 289, 245 | 891, 659, 599 |
| Zeros ahead (chosen) | 185, 210, 182 | 540, 410, 418 |
| Roofline: bare write and sync of a pre-written file | 159, 191, 195 | 349, 396, 344 |

With 1 MiB syncs the log writes 435-537 MB/s. Recycled segments were not built: they need stale
records to be told from new ones, and the table leaves them little to gain.

## Telling damage from a torn tail

Stopping at the first bad checksum silently drops acknowledged records after a bit flip. Searching for
a later valid record misreads a torn group, whose pages may persist in any order. So the header holds
the last synced position. It dirties a second page for each sync; the gap to the roofline above,
between -13 and 26 µs at p50, includes that.

## What went wrong

- **Recovery after a failed sync.** Recovery synced the tail that it found and counted it as durable.
  After a failed sync Linux marks the pages clean, so a restarted process reads records that no sync
  will write. The simulated disk models this, and the test failed: the mark passed records that the
  next power loss removed. Recovery now writes everything above the mark again.
- **`RocksDB.multiGetAsList` reports a damaged block as an absent key** (its JNI helper drops each
  key's status). An absent record is an answer that a verdict depends on, so `multiGet` loops over
  `get`. For uncached keys that costs 11.9-13.2 µs against 10.2-11.0 µs.
- **Ingestion flushes only memtables that overlap it**, so a crash could keep an ingestion and lose an
  earlier batch. `ingest` flushes first.

Three planted bugs each fail `SegmentLogFaultTest`: not sealing a segment, leaving stale records after
a truncation, and not syncing the directory between deletions. It passes 3,000 seeds of 20 restarts.
Jazzer found nothing in 30 s each on segments (756,195 inputs) and effect chunks (1,572,989).

## Memory of a site node's store

Opening it adds 6 MB of anonymous memory and 4 threads. After 1,000,000 writes and 300,000 reads the
process has grown by 24 MB, JIT included (one run, fixed heap, `MALLOC_ARENA_MAX=2`).

## Limits of damage detection

A directory from release 0.1.0 names no owner. It is refused if its content shows another role or another replica set, and otherwise becomes the starting node's.

Opening a log verifies its last segment and the headers of the others; their records are verified
when they are read. Three kinds of loss look like an older disk, and replication repairs them as
such: a deleted log directory, a damaged end of RocksDB's manifest, and damage to the last synced
group if a power loss also dropped the sync mark that followed it ([the earlier groups](bug-damage-passes-for-old-disk.md) are covered). If such a loss takes a site node's
committed state below the CSN at which it last deleted a log segment (`commit-log/truncation-csn`), the node treats it as damage.
So it does when the oldest segment of its tentative log is missing (`tentative-log/start-position`); it then takes its tentative writes from a peer.

Each checksum is the CRC32C of the position (8), the length of the data (4) and the data. After each
sync, the log writes the durable position to one mark. Records are written with `O_DSYNC`. At least
every 17th group syncs the mark too, and the log then changes to the other one. An invalid record below the
higher valid mark is damage; at or above it, a torn write. A segment is synced completely before the
next is created. While syncs are small, 16 to 256 KiB of zeros are written ahead of the records.

An installation has the native libraries of RocksDB, zstd and Netty for x86-64 and ARM64 in `lib/native/`. A node loads them before it listens.
On other platforms they extract themselves into the temporary directory, and a node that cannot load one does not start.
