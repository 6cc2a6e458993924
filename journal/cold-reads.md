# Cold reads

## The problem

On a store of real size, a backlog write reads 0.52 records that no cache has, and asks for 0.21 new ids. The target of 800,000 writes a second is therefore 83,000 disk reads a second at each member.
A read through RocksDB cost 33 µs of CPU time from the page cache and 74 µs from the disk, so these reads alone needed six of a member's eight cores.

The disk's limits: a blocking read of 4 KiB costs 41 µs of CPU time, nearly all of it in waking the thread. Through io_uring it costs 2.9 µs, and the disk does 210,000 a second.
With a checksum, LZ4 and the searches, the roofline is about 7 µs a read.

The key filter had a second problem. It was loaded by a scan after each start, which would take 2.4 hours at 2 TB, and it saturated at 180,000,000 records.

## Options

| Option | Assessment |
| --- | --- |
| RocksDB's batched reads | Its Java build is compiled without liburing: the library has no such symbol. `multiGet` blocks for each block in turn |
| A flat image of each cut site's heads, written by its home during the cut | Not built. A prototype's look-ups cost 0.4 µs a write. But the scan that builds it costs 5 s for each site, a real site's image takes 340 MB of memory, the site must return to that member, and neither live writes nor new ids gain |
| A stored filter for each partition and prefix | The table files already have one for each 4 KiB of filter, and compaction maintains it |
| **Read the table files without RocksDB** | Chosen. One mechanism serves backlog, live writes and new ids at any member, with nothing to build, invalidate or place |

The price is a dependency on RocksDB's file format and on three functions of its library. The format is versioned, and anything unknown, damaged or too large goes to RocksDB, which stays the authority.
The mechanism lies below the interface that the simulator replaces. `TableReadsTest` compares it with a map under compactions, snapshots, range deletions, eviction and damage, and every run on real processes uses it.

## Measurements

`oxbow bench commit --workload warehouse --direct-reads --live-rate 0`: 8,800,000 records, 24 backlogs of 90,000 writes, 0.41 cold keys a write. The five members shared 8 cores of a busy machine, so only CPU time compares.
The figures are a member's µs a write, as the mean of the five, from one run each.

| Change | Total | Threads that read and execute | Flush loop |
| --- | --- | --- | --- |
| Before | 25.2 | 14.2 | 2.8 |
| Table files through io_uring, without the key filter | 17.9 | 8.9 | 0.3 |

The flush loop had loaded the key filter, and read replaced bodies one by one.

### One read

A standalone program, which is not in this repository, on 61,000,000 heads of ten sites (3 GB) with 22 files in level 0, direct reads, one thread, and a busy machine. Each batch has uniform keys of one site. The figures are µs of CPU time a key.

| Keys | RocksDB's `get` | Table files | Disk reads a key |
| --- | --- | --- | --- |
| Existing, 1,000 in a batch | 130 | 11.4 | 1.00 |
| Existing, 13 in a batch | 146 | 30 | 1.00 |
| Existing, alone | 197 | 95 | 1.00 |
| New ids, 1,000 in a batch | 20 | 1.1 | 0.005 |
| New ids, alone | 40 | 14 | 0.005 |

The 11.4 µs are about 5 in the kernel, 1.5 for LZ4, 1 for the checksum, and misses of the processor's cache. Filters and indexes took 44 MB. With a limit of 16 MB an existing key cost 1.4 reads.
With 4 MB the filters of level 0 no longer fitted, and a single key cost 20 reads. The limit is therefore at least 128 MiB. The first 200,000 new ids after a start cost 0.07 reads each, since they load the filters.

### Later changes, each by itself

| Change | Effect |
| --- | --- |
| Probing a group of filters in separate short loops | A single new id: 12.3 to 8.7 µs |
| A speculative pass defers every miss | Single reads had been 43% of the read time under live load. Not measured alone |
| A ring of data blocks, with three quarters of RocksDB's block cache | Disk reads in the benchmark above: 227 to 31 bytes a write. The preparers: 3.9 to 3.1 µs, of which a third may be noise. Its sites are small; one of 5,800,000 pallets has 255 MB of heads, and gains little when many return |
| One filter for consecutive ingested files | With 60 files in level 0: a single new id 20 to 2.6 µs and 0.012 to 0.002 reads, one in a batch 3.0 to 1.0 µs, an existing key 14.5 to 12.0 µs. It costs 0.1 µs for each flushed key. On five machines, probes had taken 6.6% of a member's CPU time in a storm |
| A limit on RocksDB's open files | A start read 18 MB in place of 152 MB, and took 45 ms in place of 160. Without a limit, RocksDB reads each file's whole index and filter. Its count of keys is now a sample: 44,000,000 for 68,000,000 just after a start |
| A view of the latest state reads the table files too | Not measured alone. Reads of views through RocksDB had been 1% of a member's CPU time in a storm |
| All batches share a depth of 128 | Not measured. Eight preparers with 64 each would exceed the device's queue of 256 |
| Compaction waits for every drain, up to 256 files | Not measured: the small benchmark ends with 85 files |

A wrong guess: 1.2 µs a write in unnamed threads looked like compaction during the drain, and was the JIT compiler.

### What a storm leaves to compaction

Merging 12,300,000 changed heads into that store took 48 s of CPU time and wrote 3.1 GB, since it rewrites every head. That is 3.2 µs and 210 bytes for each of the 15,000,000 writes that such changes stand for, at the lowest priority and mostly after the drain.

## What is left

- A member whose kernel forbids io_uring splits each batch over blocking threads. That path is not measured.
- Scans and range reads still go through RocksDB, at one blocking read for each file in their range. So does a point read of a view that a later change has outdated.
- Uncompressed heads would save 1.5 µs a read and the compression in each flush, for more bytes on disk.

## Costs and limits

A commit node reads the records that its cache lacks straight from RocksDB's table files (`TableReads`), because RocksDB's Java build blocks a thread for each read of the disk.
For example, a block of 2,000 writes misses 1,000 keys. Its worker probes the files' Bloom filters for all of them, and reads the blocks that remain through io_uring, up to 64 at a time.
All batches share a depth of 128, and each has a queue of its own, so the few reads of live writes never wait for a backlog's batch to end.

| Case | Result |
| --- | --- |
| A key that exists | About one read of 4 KiB, unless its block is among the last ones read. Those take about three fifths of `pipeline.store_memory_bytes` |
| A new id | No read, once the filters of its key range are in memory. Under 1% pass a filter and cost one. Random ids in a range whose filters [do not fit](../docs/operators/capacity.md#memory) cost about one each |
| A filter or index is not in memory | It is read with the batch, in pieces of 4 KiB. Nothing is loaded at the start |
| The key is in the memtable, or its block is above 12 KiB, damaged or in another format | RocksDB answers, or reports the damage. `commit_store_slow_reads` counts these |
| The kernel or a container forbids io_uring | Each read blocks one of `pipeline.fetch_thread_count` threads, at several times the CPU time |

Filters and indexes take at most a quarter of `pipeline.cache_bytes`, or 128 MiB if that is more (`commit_store_metadata_bytes`), whatever the store's size. A quarter of that limit is for filters that consecutive files of level 0 share, which the metric leaves out. Of the others, only those of the key ranges in use are loaded: about 0.35 bytes for each record, and 2 more
for each recently changed one and each in a range that gets new ids. If they do not fit, a key costs up to three reads, and `commit_store_block_reads` grows faster than `commit_store_reads`.
