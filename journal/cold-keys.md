# Cold keys

## Problem

The target for uniform keys over data ten times a node's memory is 70% of the disk's random reads, or more by avoiding them. It had only been measured
in the page cache. **The result is a miss: 37,000 verdicts/s, which is 46-48% of the disk's best rate and 59-67% of its rate at the same queue depth.** It was 11,000-14,000.

## Set-up

One commit member on a virtual machine of 8 cores (AMD EPYC), and the driver on another. Only the leader reads, so followers were left out; a group of five was not measured.

```
oxbow bench commit --workload cold --sites 40 --keys 60000000 --sku-bytes 128 --writes 16000000 --topology ...
```

The records were loaded without a limit, and compaction finished. The member then restarted in a memory cgroup of 900 MiB, which includes its page cache, with `-Xmx320m`, `pipeline.cache_bytes` of 64 MiB and
`pipeline.store_memory_bytes` of 224 MiB. The store had 8.5 GiB at first and 12 at the end. The long SKUs are there because a short record takes so little space that the checker could not hold enough keys.
All variants drained parts of one backlog, with a `kill -9` between them, and **its answers were not checked**: the kernel killed the driver during the check, because a heap of 28 GB did not fit its machine.
Smaller runs with five members on one machine were checked, and had no violation: the final code with 3,000,000 keys and 1,500,000 writes, while the page cache was dropped every 2 s, and the prototype below with 1,500,000 and 1,000,000.

**Roofline**: `pread` of 4 KiB with `O_DIRECT` at random offsets of the store's own files, a thread for each outstanding read, before and after the run.

| Depth | 1 | 8 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- |
| Reads/s | 12,000 | 33,000 | 56,000-64,000 | 68,000 | 78,000-81,000 |

A read costs 28-34 µs of the guest's CPU at depths from 32. The host's cache probably serves the virtual disk.

## Results

The variants alternated. Each started from a compacted store and ran for 27 s, of which the last 12 count.

| Version | Verdicts/s | Disk reads a write | CPU a write, µs |
| --- | --- | --- | --- |
| Before: each worker reads its command's misses one by one | 13,300; 14,100; 11,100 | 1.5-1.8 | 286-294 |
| 32 fetch threads, no futile load of the key filter, sharper and better cached filters | 28,600; 30,100; 24,000 | 1.3-1.4 | 182-203 |
| Also batched look-ups (two runs of a first version) | 36,700; 36,000 | 1.3 | 154-156 |
| The final code, the mean of one run of 36 s | 37,300, falling from 45,000 to 33,000 | 1.1-1.4 | 139-159 |

Live verdicts took 100 ms at p50 and 175 ms at p99 in that last run, as medians of its seconds, so **the limit of 100 ms does not hold either**.
These runs are short. Compaction fell behind in all of them, and the rate follows the files in level 0: before batching it was 29,000 with 25 files and 20,000 with 150.

Single runs on an earlier store of 6 GB separate the second row:

| Change | Without | With |
| --- | --- | --- |
| Fetch threads, and no load of the key filter, which scanned the store at 22 µs a write | 16,500/s | 26,000/s |
| 80% of the block cache reserved for indexes and filters. Their high priority had no share, and so no effect | 26,000/s | 25,300/s: nothing, in a cache too small for them |
| 16 bits a key in the filters of ingested files, and a cache of 144 MiB in place of 96 | 1.24 disk reads a write at 50 files | 1.03 at 33-50 files, 1.25 at 78. The two were not separated |

| Tried | Result |
| --- | --- |
| 128 fetch threads | 31,000/s against 37,600: more thread switches, and more files in level 0 by then |
| 16 fetch threads | 28,000/s during a large compaction; not separable from 32 |
| `use_direct_reads` | 20,000/s against 25,000, although the cgroup was nearly full in that run |
| HyperClockCache | 27,000/s against 31,000, with 2.0 disk reads a write |
| Whole-file filters in level 0 with a small cache | No gain |
| `admission.min_pipeline_bytes` of 384 KiB, for live latency | 25,000/s against 33,000, during a larger compaction |
| `multiGetAsList` | As fast as the final code, but it returns null for a damaged block. `multiGetByteBuffers` has a status for each key |

Block sizes were not tried. Nor were asynchronous reads: RocksDB's Java build has no `io_uring`.

**What limits it now** is the processor as much as the disk. Of 145 µs a write, the fetch threads take 90, half of that in the kernel; compaction 15; collection 12, because the heap is tiny; execution, twice, 6.
The disk is at 50,000 reads/s and also writes 70 MB/s. The next steps are `io_uring`, which needs a build of RocksDB, and spreading a command's reads over the four followers, whose disks read nothing.

## Values supplied by the site

Commit 90edc22 is the prototype, and the next commit reverts it. A block carries what its writes first read in the site's own partition, in the order of the reads, so no key travels. A member uses a value only if
since the block's base CSN no other replica set has used the partition, and no write there was mispredicted. The serial stage checks that again. The benchmark played the site, and its blocks alternated in the run above.

| | Supplied | Not supplied |
| --- | --- | --- |
| Verdicts/s, three times each | 118,000; 111,000; 99,000 | 14,000-25,000, before batching, and with the compaction debt of the supplied parts |
| Store reads a write | 0.00 | 1.98, of which one is a new id |
| Live verdict p99, ms | 115-145 | 220-390 |
| Upload, bytes a write: reservations with short SKUs | 16.4 | 16.0 |
| The same, standard workload | 27.3 | 22.3 |

So it is three times as fast as the final code, beyond the roofline, and within the limit of 40 bytes. The reservations' values are nearly all equal, which flatters their bytes; a record of 1 KB would add up to 1 KB.
Compaction could not keep up with that rate: its debt reached 13 GB after 6,000,000 supplied writes, so the sustained gain is smaller.

**It is not in the product, because of the trust.**

- A site's bug, damaged disk or stolen key would change committed state, where today it can only submit writes that the rules then judge. "No stock is negative" would rest on 900 machines in warehouses.
  A benchmark site that reported a few records as absent got them rejected as out of stock: 66 violations in 100,000 writes, and no error at any member.
- Whether a member uses a value depends on when it started and on what it executed itself. A wrong value then makes members *diverge*. Preventing that needs the last writer of each partition in the replicated state.
- Verifying a value is the read that was to be saved. Verifying later finds the error after the verdict, which must never change.
- A real site would have to keep or read again the values at upload, and after each rebase. The prototype charges nothing for that.
- One write from headquarters, or a restart of the member, turns it off for the blocks already built.

A store's record could carry a message authentication code from the commit group, which removes the trust for the first read of a key, at 8 bytes more. That was not built.

## Five members with hints

The member that prepares a block now reads its keys, and its hint carries the values. Single runs on rig B of [prepared-blocks.md](prepared-blocks.md), with `pipeline.cache_bytes` and `pipeline.store_memory_bytes` of 128 MiB,
while each member dropped its page cache every 0.5 s:

```
oxbow bench commit --topology ... --workload cold --sites 40 --keys 15000000 --sku-bytes 128 --writes 3000000 --outage 45s
```

| Version | Verdicts/s | Hints used | Store reads a second at each member |
| --- | --- | --- | --- |
| Each member prepares up to 48 blocks ahead; stopped after a minute, unchecked | 28,000 | 4% | 38,000 |
| It also stops at a fifth of the hint store's size | 101,000 | All | 15,000-20,000 |

The hint store is a sixteenth of the cache, and evicts its oldest hint, which is the one that is needed next. So a lookahead a little beyond its size lost nearly all hints, and all five members read every key.
Only a small cache shows that. The rate is a quarter of five disks' 400,000 reads a second. The members were 11 to 40% idle, their read threads took 115 µs a read, and level 0 had grown to 110 files.
