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
