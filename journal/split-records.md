# Small changes to large records

In release 0.1.0, moving a 1 KB pallet cost 22 bytes of upload, but the whole record in the retained log, in every frame and in each store. One site's 400,000 writes healed in 83 s at 20 Mbit/s.
The target is 15 s with one core a node, and 60 bytes a write each way.

## Options

**Only head and body was built into Oxbow.** The other rows are of a standalone RocksDB program with a site node's options, which is not in this repository. It makes 400,000 uniform moves of 200,000 pallets of 1 KB, and checks every read.
Three alternating rounds on a busy machine, in CPU time:

| Layout | Read, µs a move | All, µs a move | Bytes written a move |
| --- | --- | --- | --- |
| Whole records | 18.0-20.7 | 46.8-51.4 | 5,190-5,280 |
| Field deltas as merge operands | 20.9-23.4 | 28.3-32.6 | 74 |
| Head and body, interleaved in one key range | 13.3-14.3 | 20.7-22.2 | 65 |
| Head and body in two column families | 10.5-11.1 | 16.2-20.8 | 65 |

Deltas write as little, but every read still loads the large value and merges it. They would also have changed every layer: a delta is no after-image, so coalesced frames, snapshots, hints and the replay's comparison of values would each need the old record.

What was built lies between the last two rows. Bodies are in the heads' column family, but under the prefix `0xfe`, so a partition's heads are contiguous and share no block with bodies. One family keeps a batch and an ingestion atomic, and both rows are ordinary to every
layer below the executor. The hot fields follow from the catalog's procedures and from what writes change, so nothing is declared. A body is keyed without its version, so a crash cannot leak one. The change feed pays for that: it needs the body of an old head, which `ReplacedBodies` keeps.

A first rule gave a one-field record a body at its first small change, which the next change replaced. Such a record now stays whole.

## Writes that replace whole records

`oxbow import` of 100,000 pallets of 1 KB into a local cluster with one site, three times over: new records, the same with another location, and new texts. Three alternating runs on a busy machine, for each node and record, including the 6 s after the import.
The newer build is `7858d20`, which also has the write log and other changes, so the members' columns are not the layout's alone. Their first import includes the JVM's warm-up.

| Import | Build | Site, disk bytes | Site, CPU µs | Member, disk bytes | Member, CPU µs |
| --- | --- | --- | --- | --- | --- |
| New records | 0.1.0 | 4,150-4,630 | 39-45 | 2,530-2,550 | 74-84 |
| | Split | 4,280-4,580 | 57-66 | 3,270-3,300 | 170-190 |
| One field differs | 0.1.0 | 5,260-5,280 | 37-43 | 2,560-2,580 | 38-50 |
| | Split | 280-300 | 15-16 | 1,770-2,650 | 73-107 |
| The text differs | 0.1.0 | 5,860-5,910 | 39-43 | 4,330-4,360 | 44-71 |
| | Split | **12,090-12,240** | **100-113** | 4,350-4,880 | 89-113 |

Replacing a body doubles a site's disk writes, because the old one is read and written again for the change feed. Keeping it in place under its hash would avoid the copy, but needs a sweep that is safe across snapshots. That was not built.

## The site's bottleneck

`oxbow bench storm --workload warehouse --sites 1 --cut-sites 1 --backlog 400000`, on an 8-core virtual machine with one core for each site node and five for the members. It sends 42 bytes a write and receives 55, so the link alone needs 8.8 s.
A profiled run healed in 16.9 s, and the core of the node with the clients was 95% busy:

| Thread | CPU s | Of which |
| --- | --- | --- |
| Main loop | 6.7 | Rebases 40%, live requests 17%. Reads of the store are under a fifth of its native samples |
| Compaction and flushes | 4.4 | |
| Store loop | 1.8 | Mostly memtable inserts |
| Compilers | 1.2 | |
| Log syncs | 1.1 | |

The wrong guess was cold reads. A drain does not read the store for writes that commit as predicted. They cost while the backlog is taken, about a quarter of the main loop's time.

Each table file of a drain spans the key range, so deferring compaction to 12 files while the tail is long looked promising. In the one pair of runs that was made it healed in 14.1 s against 12.2 s without, with 32.5
against 29.9 CPU-seconds at the site, and it was not kept. The 12.2 s is the only run of the kept code without a profiler. The peak memory of these runs was 420 to 520 MB, which includes loading the pallets through the node.

## One site with 7 GB

5,800,000 pallets and 580,000 SKUs, or 6.5 GB in each site node's store and 7.8 GB as JSON, by `bench load`, `uplinks` and `collect` with TLS. Each node had a virtual machine of its own, about 2 ms from the others. The members had 2 cores.
The site's machines had 3 cores and 12 GB for the 22 minutes of loading. Then each node was pinned to one core, and a tmpfs file took all but 3.8 GB of the memory. The proxy and the network tunnel ran on the other cores. Each figure is of one run.

| At `bebb2c9` | Measured |
| --- | --- |
| Acknowledgement p50 and p99, while cut with 400,000 writes | 9.0 and 17.5 ms; 63 ms in the worst of 11 windows |
| Tentative read p50 and p99, likewise | 4.9 and 12.5 ms |
| Heal of 414,698 writes at 20 Mbit/s | **16.0 s**, with 45 bytes a write up and 59 down |
| Acknowledgement and read p99 over the heal and the minute after it | **106 and 71 ms** |
| Read from disk by a site node, in the 32 s around the heal | 26 to 182 MB |
| Resident memory with the tail; peak | 336 to 358 MB; **406 MB** |
| Checked | 6,810,588 writes and all eight replicas, without a violation |

The fleet was then upgraded in place to `44f8bc1` plus the deferred compaction above, with three of its members left and no client load. A wiped site node was ready 122 s after it could reach its peers. It used 110 CPU-seconds and 284 MB, and wrote 11.4 GB.

While the site was cut, headquarters created 200,000 SKUs, and the members truncated their logs past the site's position. It returned by one snapshot in **52 s**, with every SKU right. The target for the 0.9 MB that were sent is 2.5 s.
The sender scanned 1.04 GB. Its retained changes held 3.6 GB, mostly of the initial load, because the log's retention had been cut from 2 GB to 1 MB at the upgrade. A later reading of `RetainedChanges` confirms that the scan costs what they hold for the site's partitions, not what the site missed.
They are sorted by key, and a partition's copy starts at the start of the log, not at the lagging site's CSN. Normally the two are close, because copying starts when truncation reaches that CSN. Cutting the retention expired the whole log at once.
The scan never reads more keys than a scan of the store, and no answer depends on it, so nothing was changed.

## Tests

`SplitRecordsTest` compares random writes with their execution on whole records, limits included. `LargeRecordsTest` runs the freight procedures with the bodies removed. The simulator has a client that edits large records, and counts its checks. Two minutes of
`torture --workload warehouse --sites 3 --records 2000` applied 107,831 heads and 1,714 bodies, with no violation. A cluster of release 0.1.0 with 3,000 pallets of 1 KB was restarted on this build, and one pallet was moved; a site's export then had every record whole.

## The layout and its costs

| Row | Key | Holds |
| --- | --- | --- |
| Head | The record's | The *hot* fields, the hash of the body, and what the evaluator needs to meter the whole record |
| Body | `0xfe` and the record's key, in the same partition | The other fields, if they have at least 192 bytes |

A field is hot if the latest version of some procedure names it and it has at most 96 bytes, or if a write has changed it since the body was written. Nothing is declared.
A write first runs on heads. If it needs a cold field, or the record as a whole, it runs again on joined records. Clients always see whole records, and limits are
metered on them, so the layout never changes a verdict. `engine.RecordLayout` has the rules, which are part of the write format.

| Write | Reads | Stores and sends to sites |
| --- | --- | --- |
| Uses and changes hot fields, as `move_pallet` does | The head | The head |
| Changes a small cold field, or replaces the record by a similar one | Both rows | The head |
| Leaves a head of more than 256 bytes plus 8 times the square root of the cold bytes, or changes over a fifth of the body | Both rows | Both rows |

- A record that release 0.1.0 stored stays whole until a write changes it. That write stores and sends both rows.
- A record whose only field keeps changing, such as a dock's list of bookings, stays whole.
- Replacing a body costs more than replacing a whole record did. Each node reads the old body, and keeps it for the change feed until its log is truncated past the change.
