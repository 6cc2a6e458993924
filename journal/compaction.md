# Compaction of a member's store

## Problem

In the third of three full storms every member reached RocksDB's write stop at 216 files in level 0, which stalls live verdicts. A warehouse backlog stopped for 45 s at a time with compaction on one core.
[sustained-load.md](sustained-load.md#why-level-0-reaches-the-write-stop) inferred from file times that level 0 starved the base level. Fewer parts and a smaller base level followed from that guess, and did not help.

## Causes

RocksDB's log at `INFO_LEVEL` showed three, in a run of `--workload warehouse --records 20000` on the [rig](prepared-blocks.md#the-rig). These consecutive compactions are typical:

| Files of level 0 taken | Files of the base level | Written, MiB | Seconds | Files left in level 0 |
| --- | --- | --- | --- | --- |
| 1 | 1 | 130 | 2.0 | 64 |
| 1 | 4 | 302 | 3.6 | 63 |
| 1 | 1 | 130 | 2.2 | 67 |
| 3 | 6 | 350 | 4.9 | 69 |

1. **One key range never left level 0.** A generation has files for the header, the heads and the bodies. A compaction takes one file and those that overlap it, so one range, and only one runs at a time.
   The default `kMinOverlappingRatio` scores the files in `SortFileByOverlappingRatio`, which walks the next level once, as if they were in key order. Those of level 0 are in order of age, so their scores are arbitrary.
   Over 6 GB, which can only have been bodies, stayed behind and held the count above the trigger. Each new file of the other ranges was then compacted alone, against its whole range of the base level. That member wrote 11 GiB in 54 compactions, and level 0 grew all the while.
2. **Every file of the last level was written twice.** A view always holds a snapshot, so a new file keeps its sequence numbers, and RocksDB rewrites it to clear them once the snapshot is released. That runs on one core, and without pressure RocksDB runs one compaction at a time.
3. **Deferral started compactions.** It raised `max_bytes_for_level_base` eightfold. With dynamic level sizes that makes the upper levels "unnecessary", and RocksDB drains them. At the start of a storm, one file of a few new bodies rewrote all 1.5 GiB of them.

Reading `EstimateCompactionBytesNeeded` showed a fourth, which no store here was large enough to meet. The estimate counts a byte of excess about eleven times for each level below it. With four levels, 500 MB in level 0 would have reached the 16 GiB at which backlog waits.
Debt is now the excess itself. The figures of debt in the older journal entries are RocksDB's estimate.

## Options

A standalone RocksDB program, which is not in this repository, gave write amplification at a depth that the rig's disks cannot hold. It scales sizes by 1/128: 500,000 heads and bodies, a base level of 4 MiB, and generations of 2,000 uniform heads, a header and now and then ten bodies.
It waits for compaction after each generation, so it counts bytes and no time. It did not reproduce the first cause. The figures are compaction's bytes for each ingested byte.

| Options, with 24 files as the trigger and a base level of 4 files unless stated | 800 generations | 2,400 generations |
| --- | --- | --- |
| `kMinOverlappingRatio` | 9.4 | 10.4 |
| The same with files cut at each change of the first key byte | 9.4 | |
| `kOldestSmallestSeqFirst` | 7.8 | 10.7 |
| The same with a base level of 16 files | 5.8 | 8.8 |
| **The same with a trigger of 32 files** | | **8.0** |
| `kOldestSmallestSeqFirst` with a trigger of 48 files | 4.7 | |
| `kRoundRobin` | 5.5 | 8.6 |
| `kRoundRobin` with 16 files and a trigger of 32 | | 7.9 |

- **Oldest first was chosen.** Round robin also takes level 0 in order of age, and ends no better. RocksDB's history lists a silent corruption in it that was fixed as late as 11.1.
- **Cutting files at range boundaries** gained nothing once files were small, and was dropped.
- **A trigger of 48** writes less still, but each cold read probes every file of its range.
- **Universal compaction** had already [filled a disk](sustained-load.md#ten-minutes), and rewrites the bodies with the heads.
- **Blob files for bodies** were not built. Their garbage collection relocates a fixed share of the blobs that each compaction meets, so it trades the rewrite for space.

## Each change on the rig

Members of one group get the same input, so each ran other options in the same run. That compares bytes and counts; their machines' speeds differ.

`--workload warehouse --records 5000`, for the load of the pallets. This run was stopped early, because one machine lost 36% of its time to its host.

| Member's options | Rewrites of the last level, MiB | The compaction of 1.5 GiB of bodies, s |
| --- | --- | --- |
| Oldest first | 304-357 | 13.3-14.0 |
| Also `bottommost_file_compaction_delay` of a day | 0 | 11.5 |
| Also files of 32 MiB, and 4 subcompactions in place of 2 at the lowest priority | 0 | 7.1 |

The first row is two members, one of which also cut files at range boundaries. A member with only that cut still had the default order. Rewrites are those of the second cause.

### Three storms

```
oxbow bench commit --workload standard --sites 120 --writes 144000000 --storms 3 --outage 40s --live-sites 180 --live-rate 222 --topology ...
```

Three members ran 336ee1f, one its parent, and one the parent with only the order changed. In 16 minutes of live load, the storms healed in 192, 180 and 211 s, with a live verdict p99 of 205 to 216 ms. All 183,000,000 verdicts were checked, without a violation.

| Member | Parent | Oldest first alone | All changes |
| --- | --- | --- | --- |
| Written by compaction in all, GiB | 16.8 | 18.5 | 11.8-12.3 |
| Of that, rewrites of the last level | 2.3 | 3.9 | 0 |
| Compaction's CPU time in all, s | 552, on the busiest host | 490 | 346-409 |
| Compaction during the third storm, cores | 0.74 | 0.84 | 0.11-0.15 |
| Disk writes in the third storm, bytes a write | 320 | 365 | 220-238 |
| Most files in level 0, by storm | 84, 109, 137 | 78, 96, 120 | 139, 143, 151 |
| The write stop, in files | 216 | 216 | 1,024 |
| Most debt by RocksDB's estimate, by storm, GB | 0.9, 3.2, 2.0 | 0.8, 2.0, 1.8 | 1.3, 3.8, 6.7 |

**The order alone gains nothing on the standard workload**, which has no bodies, and no member reached the stop in this run. The gain here is from the pause and from the rewrites.

**The peak of debt does not level off in these three storms.** It is now a whole storm's files by design; after the third, level 0 was empty about a minute after the pause had ended. But the storms also grew: the disks allowed only 6 GB of `write_log.retention_bytes`, which the second storm exceeded.
From then on the flush loop spent 0.6 cores moving expired verdict runs into the store. The earlier run of three storms had 5 GB, so it had that load too. The default of 64 GiB would postpone it beyond a storm. A run that is long enough to show a steady state needs larger disks.

### Small caches

The run of [a member's return](member-catch-up.md#with-compaction-repaired) has 288 MiB of caches, with which members had spent up to a third of their time at the stop under the live warehouse load alone.
Now none logged a stop or a delay in 19 minutes, and execution never waited for a flush once the pallets were loaded. **Debt stayed level**: on the four members that kept running, its peak in each three minutes was 60 to 72 MB, and level 0's was 33 to 48 files.
Compaction wrote 40 GiB in 10 CPU-minutes, or about 850 bytes a write.

### A short warehouse drain

Five members and the driver on one machine of 32 cores, three alternating runs, all checked:

```
oxbow bench commit --workload warehouse --records 15000 --sites 40 --writes 1600000 --live-sites 10 --live-rate 1500 --outage 5s --truncated --set log.retention_bytes=4194304
```

| Build | Heal time, s | Disk writes of the median member, bytes a write |
| --- | --- | --- |
| Parent | 6.2, 5.1, 6.6 | 226, 168, 252 |
| 336ee1f | 5.3, 6.0, 5.9 | 217, 198, 191 |

There is no certain difference: a drain of 6 s over 800 MB ends before level 0 matters. It was meant to reproduce the [one slow return by snapshot](catching-up.md#120-sites-at-once), and did not.
In that run each member wrote about 4 GB during the drain, which is about the size of its bodies and fits the first or third cause. That is an inference.

## The warehouse workload's next limit

`--workload warehouse --records 5000 --sites 120 --writes 12000000 --live-sites 180 --live-rate 222`, two single runs on contended hosts. Both were checked, without a violation, and neither stalled.

| Build | The old deferral, with the other changes and cuts at range boundaries | eea7313 |
| --- | --- | --- |
| Most time that a member lost to its host | 13% | 26% |
| Backlog verdicts/s | 137,000 | 114,000 |
| Live verdict p99, ms | 249 | 359 |
| Disk writes of the median member, bytes a write | 369 | 394 |
| Compaction during the drain, cores | Up to 0.13 | Up to 0.04 |
| Members' idle time | 30-60% | 25-56% |

**The rate is no higher than the 163,000 measured earlier on other machines, and the target of 533,000 is missed.** The wrong guess was that compaction bounded it. It now takes almost no time in a drain, and no member is busy.
The group follows its slowest member, whose serial stage runs 65% of the time. Less the live load, that stage takes 1.5 to 2.8 µs a backlog write, against 0.7 in the standard workload; the target allows about 1.4.
Its samples are 57% final passes, which include executing again the 9% of writes whose reads changed, and 29% installing results in the cache. The driver was 70% busy too, and was not ruled out.

Disk writes miss the target of 280 as well. The table files of the drain are about 60 bytes a write, so most of the rest is the three logs, in which the quarter of the writes that are live cost the most. The figures also include what was left of the pallets' compaction.
The 32-core machine above, with 6% live writes, wrote 191 to 217.

## Key ranges and limits

A commit node ingests each generation as table files for three disjoint key ranges: the header, the heads and the bodies. `TableWriter` writes them with direct I/O.
RocksDB's levelled compaction takes level 0 one range at a time,
the one with the oldest file first. It runs on up to `pipeline.flush_thread_count` subcompactions at the lowest priority, so it uses the processors that execution leaves idle.

A site node writes through its memtable. Its store compacts at 4 files, slows writes down at 20 and stops them at 36.

- A follower's files and debt do not hold backlog back. A follower with a much slower disk than the leader's can reach the stop, and then lags like any slow member.
- Bodies are not rewritten with the heads, but a compaction of new bodies rewrites the older ones that the next level has between them.
- Old versions that a view kept in the last level may take space for a day.
