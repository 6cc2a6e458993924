# The cost of a backlog write at a member

## Problem

A heal of 60 s allows each member 5 µs of CPU time for a backlog write, and it took 8.5. [flat-hints.md](flat-hints.md) had left two larger designs unbuilt: opaque effects, and shipping one member's table files.

## Method

```
oxbow bench commit --workload warehouse --direct-reads --live-rate 0 --sites 39 --live-sites 1 --storms 2 --writes 7800000 \
  --outage 1s --round-trip 0s --uplink-mbit 0 --set pipeline.cache_bytes=536870912
```

The figures are µs a write at each of five local members, in the second storm, with a profiler on three of them. The machine had a load of 50 to 130, and one build cost 7.05 µs in one run and 8.34 in another.
So a change's own gain is taken from its frames in the profile, next to frames that it did not touch.

A block had 758 writes of 30 sessions. Its hint had 174 bytes a write, or 60 compressed. A flush stored 0.87 records and 100 bytes a write, of which the retained log made 33. Members executed 2.3% of the writes again.

## The two larger designs

Neither was built. Both estimates follow from the profile above, and from the machines' measured cost of about 4 ns for a byte that is sent and received.

| Design | Would save | Would add |
| --- | --- | --- |
| One member flushes a partition, and ships its table files and chunks | Four fifths of the sort threads' time: 0.85 before the changes below, and 0.5 after them | 70 bytes a write to each of four members: about 0.25 on the links, and as much again in a software tunnel |
| Other members keep a block's own-partition effects opaque, and merge them later | Four fifths of the flush and of the puts: 1.1 before, and 0.7 after. It only defers them | An index of every unmerged key, which costs as much as a put. A fifth to a third of the blocks have a stale component, whose keys would need a read and a decompression of earlier hints, at about 150 µs each |

Making the flush itself cheaper gained most of that, without a second read path or deferred work.

## Each change

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| `TableWriter` in place of RocksDB's builder | Table files, with LZ4 | 0.39 | 0.33 |
| Direct I/O for them, and LZ4's ordinary entry point | The same | 0.33 | 0.19 |
| zstd's level -4 for a drain's retained log, which takes 11 more bytes a write | Compressing chunks | 0.31 | 0.17 |
| A hint's counters as distances, and its content hashes apart | Compressing and decompressing hints | 0.31 | 0.21, with the larger blocks |
| Prefetching the slots of the next 16 writes | The home's first pass | 0.79 | 0.67 |
| A put walks only the recent part of a chain, whose keys are prefetched | Installing | 0.29 | 0.22, with the larger blocks |
| Insertion sort for up to 6 keys | Sorting | 0.17 | 0.12 |
| Radix sort from 192 keys | Sorting without AVX-512, as on the five machines; ns a key in a loop | 150-192 | 105-133 |
| Blocks of 384 KiB in place of 128. Uploads fall from 24 to 20 bytes a write, and frames from 86 to 70 | All, in consecutive runs; about a third of the gain may be noise | 7.58 | 6.55 |
| Members seldom compare digests in a drain | Readers on five machines, for each verdict | 0.42 | 0.10 |

An earlier run had found no gain from larger blocks, when admission's least budget held only two of them. They also needed the site to compress off its main loop.

A digest of verdicts resolves each run from the write log, and so decodes a whole block for about 25 verdicts. It still does outside a drain.

## All together

81877d70 and ae2dcb4d, which has other changes of the links and of admission too, alternated with PostgreSQL 18.6 on 16 CPUs of an otherwise idle machine. Every run was checked. The host delayed the first round ten times as much as the others.
The reservations are `--workload reservations --no-witnesses --outage 1s --round-trip 0s --uplink-mbit 0`.

| | Before | After |
| --- | --- | --- |
| Warehouse: µs a write at a member; the target is 5 | 8.15, 8.81, 8.61 | **7.81, 6.42, 6.67** |
| Its disk writes, bytes a write, without deferred compaction; the target is 280 | 142, 153, 145 | 128, 126, 129 |
| Its verdicts/s | 331,000, 299,000, 312,000 | 291,000, 418,000, 406,000 |
| Reservations: µs a write at a member | 6.17, 5.81, 6.71 | 5.54, 4.71, 4.78 |
| Their verdicts/s | 431,000, 466,000, 403,000 | 463,000, 558,000, 570,000 |
| PostgreSQL's | | 465,000, 441,000, 389,000 |
| Ratio; the target is 2 | | **1.00, 1.27, 1.46** |

## Without a gain

| Idea | Result |
| --- | --- |
| Uncompressed heads in level 0 | Saved 0.16 in the flush. But their blocks filled the block cache, so disk reads rose by 35% and their CPU time by 0.1, with about 30 more bytes written. Removed |
| LZ4's entry point that does not clear its state | 0.16 in place of 0.11 |
| A faster zstd level for hints | Level -4 takes a third less time for a third more bytes, which cost as much on the links |
| Comparing lists of partitions by identity first | Recording an installed write's verdict stayed at 0.20 |
| Copying short ranges with a fixed length of 32 bytes, in `ByteWriter`, the cache and the interpreter | 3 ns in place of 16 in a loop over warm data. No frame of a member's profile changed, so those copies wait for memory. Removed |

## What stands in the way

The profile with the larger blocks, on the loaded machine. No single item exceeds a tenth.

| Stage | µs | Largest parts |
| --- | --- | --- |
| The home | 2.15 | Executing 0.65, cold reads 0.35, encoding the hint 0.3, finding its keys 0.15, decoding the block 0.1 |
| Workers | 1.45 | The 6% of writes outside components and the stale ones 0.65, decoding the hint 0.35, verdicts 0.25 |
| Flush | 0.8 | Three encodings of each record: order, chunk and table block |
| Executor loop | 0.55 | Puts 0.3, repeated writes 0.15 |
| Feed; write log | 0.3; 0.25 | zstd; first touches of other threads' objects |
| Raft, links and the main loop | 0.6 | System calls |
| Compilation, collection and the rest | 0.6 | Compilation, 0.3, ends in a longer run |
| All | 6.7 | |

**Execution** takes 0.8 in all, and about as much again for each verdict of a storm's live writes. Compiling procedures to bytecode seemed the largest step that was left, and [gained 1%](member-cpu.md#procedures-as-bytecode).

**The disk** is the next limit. In the full storm a member found 7,900,000 keys with 5,300,000 reads, and its disk does 68,000 to 98,000 a second. A site's heads take 32 MB there, a home has 24 sites, and the block cache holds 360 MB.
A home that prepared only ten links at a time would need under half of those reads. That is an estimate, and a real site's 255 MB would gain only from a cache that holds several of them.
