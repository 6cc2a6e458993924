# Sustained load

## Problem

Ingestion and levelled compaction were chosen on a run of 87 s ([commit-pipeline.md](commit-pipeline.md)), in which compaction debt hardly counts. And no run had given each member eight cores.

## Set-up

Five members and the driver, each on a virtual machine of 8 cores and 32 GiB with 24 GB of free disk, about 2 ms apart, with TLS. Traffic is tunnelled in software on their own cores, and their speed varies, so
compare bytes more than microseconds.

```
oxbow bench commit --workload standard --sites 40 --writes N --topology ...
```

## One minute

| Writes | Settings | Seconds | Verdicts/s | Live verdict p50, p99, ms |
| --- | --- | --- | --- | --- |
| 40,000,000 | Defaults, an earlier build | 63.8 | 627,000 | 43, 75 |
| 45,000,000 | Defaults | 68.4 | 658,000 | 43, 73 |
| 45,000,000 | `admission.target_latency_millis=60` | 52.6 | 856,000 | 76, 135 |
| 45,000,000 | Defaults, the last build | 54.5 | 825,000 | 43, 71 |

No run had a violation. **The target of 1,000,000 is missed.** The last three ran within ten minutes on the same machines, with no change between them that was aimed at this workload, so the spread is probably the hosts'.
Twice the latency target therefore shows no certain gain, and it breaks the live limit of 100 ms. The leader spends 6.2-7.3 µs a write and is 18-28% idle; a follower spends 2.0-3.2. The leader's serial stage takes 0.8 µs,
which allows 1,250,000 a second.

## Ten minutes

One follower used universal compaction, by a temporary `setCompactionStyle`, and one WriteBatch, by a huge `pipeline.ingest_bytes`. `log.retention_bytes` was 1 GiB, for lack of disk.

| Run | Writes | Seconds | Verdicts/s | Live verdict p50, p99, ms | Check |
| --- | --- | --- | --- | --- | --- |
| A | 370,000,000 | 500 | 740,000 | 46, 148 | No violation |
| B | 490,000,000 | 752 | 651,000 | Not reported | **Not checked**: the universal member filled its disk in the last seconds, and the benchmark then failed on its metrics |

Run A was faster than planned, and so too short. The benchmark now checks the answers even if a member has stopped. Run B by minute, at the leader:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Verdicts, thousands a second | 678 | 655 | 649 | 619 | 614 | 629 | 633 | 720 | 699 | 612 | 667 | 663 |
| Median of the seconds' live p99, ms | 69 | 74 | 73 | 68 | 70 | 73 | 75 | 72 | 73 | 78 | 80 | 71 |
| Seconds with a live p99 above 100 ms | 5 | 13 | 11 | 6 | 10 | 14 | 13 | 8 | 16 | 23 | 15 | 15 |
| Most files in level 0 | 57 | 64 | 54 | 68 | 87 | 67 | 73 | 67 | 88 | 66 | 99 | 102 |
| Most compaction debt, GB | 0.6 | 1.0 | 2.6 | 3.1 | 3.6 | 4.1 | 4.6 | 4.9 | 6.1 | 5.4 | 6.2 | 6.8 |
| Compaction, µs a write | 0.4 | 1.1 | 1.4 | 1.2 | 2.1 | 2.1 | 2.5 | 1.2 | 1.9 | 2.5 | 2.3 | 2.5 |
| Resident memory, GiB | 3.5 | 3.7 | 3.8 | 3.9 | 4.0 | 4.0 | 4.1 | 4.1 | 4.1 | 4.1 | 4.1 | 4.1 |

The rate holds, and execution never waited for a flush on any member. Memory levels off. **Live latency does not hold**: a fifth of the seconds exceed 100 ms, the worst with 443 ms; the cause was not found.
Debt and compaction's cost still grow with the store, which ended at 11 GB, so twelve minutes is not a steady state.

The followers, as run A; run B. Write amplification is all table bytes written, over the 25 bytes a write that ingestion produces. The two logs add 56-60 bytes in every variant.

| Follower | CPU, µs a write | Of that, compaction | Table bytes a write | Amplification | Most files in level 0 | Most on disk, GB | Resident, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ingestion, levelled (two members) | 3.1-3.3; 3.2-4.0 | 1.4-1.6; 1.6-1.9 | 130-140; 142-147 | 5.2-5.6; 5.6-5.8 | 86; 136 | 12.8; 15.7 | 4.1; 4.2 |
| Ingestion, universal | 2.7; 2.3 | 0.8; 0.7 | 78; 83 | 3.1; 3.3 | 169; 155 | 13.6; **21.3, then full** | 4.1; 4.4 |
| WriteBatch, levelled | 4.1; 4.3 | 1.7; 2.2 | 175; 200 | 7.0; 7.9 | 18; 21 | 14.0; 20.1 | 4.4; 4.8 |

**Ingestion stays**: WriteBatch writes a third more and takes more CPU and memory. Its one advantage is a small level 0.

**Levelled compaction stays.** Universal halves compaction's cost, far more than the short run showed. But it needed twice the data's size and stopped a member, which all five would do at about the same time.
It also reported no debt, so admission would not see it lag, and it had more files for [cold reads](cold-keys.md) to probe.

## A stall at 120 files

In the cold workload, a member with 127 files in level 0 admitted no backlog for 26 s, and gave no live verdict for about 6 s. Its flush loop was blocked. From 120 files RocksDB delays memtable writes, and lowers
their rate at each ingestion, which it does not delay. A small generation goes through the memtable. A test program with compaction paused showed the effect: after 146 ingestions the rate was 16 KiB/s, and two writes of 100 kB
took 6.1 s, against 1 ms without the delay. A follower of run B had reached 136 files.

A commit node's store no longer delays writes. Admission holds backlog from 144 files, and the store stops at 216. The stall itself was not run again after that change.

## The benchmark at this size

The check took 3.5 µs a write on one thread, 20 minutes for run A. Each site's own partition is now checked in parallel, and committed blocks are freed. Preparing 490,000,000 writes takes ten minutes and a heap of 26 GB.

## Thirty minutes with repeated storms

The same six machines, but on contended hosts: the driver lost 41% of its time to steal when it was sampled, so the times are not comparable with other runs. The build is `7e44e06`, with a cache of 3 GiB,
`log.retention_bytes` 1 GiB and `write_log.retention_bytes` 5 GB.

```
oxbow bench commit --workload standard --sites 120 --writes 288000000 --storms 6 --outage 150s --live-sites 180 --live-rate 222 --topology ...
```

It was stopped after 32 minutes of live load and three storms, so **its answers were not checked**. A temporary patch made the key filter answer "may be present" for every key during the second storm and the live load before it.

| Storm | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Key filter | Effective | Saturated | Effective |
| Heal time, s | 229 | 312 | 337 |
| Most compaction debt of each member, GB | 1.1-1.5 | 1.9-2.3 | 3.7-4.4 |
| Most files in level 0 of each member | 140-171 | 127-182 | 216-219 |
| Most debt in the live load that followed, GB | 0.7-0.9 | 1.5-1.8 | 1.3-3.5, falling |

**Debt did not level off.** It is repaid between storms, but its peak grew with the store, which ended at 6 GB of tables. In the third storm every member reached the write stop at 216 files, and three logged it.

## The key filter, saturated

Under the live load alone, store reads rose from 0.11 a write to 0.33, and the fetch threads from nothing to 0.6-0.8 cores on each member. In the storm they took 0.9-1.5 cores. The effect on the heal time is lost in that of compaction.
The data was in the page cache; at 2 TB those reads would reach the disk.

That cost is tolerable, but reading the code showed that a large store would pay it needlessly. Bodies took a place in the filter, although they are read only through their heads. The estimate that decides whether to load the filter counted bodies and verdict
runs, and nearly every live write leaves a run. And the load read every body. Now it reads heads only, seeks past the runs, and the estimate leaves both out. A filter of 1 GiB then serves 1,500,000,000 records. That size was not run.
A chain of growing filters was not built, because a member's memory would then depend on its data.

## Why level 0 reaches the write stop

The warehouse workload showed it under the live load alone, with 160 MiB of cache and 96 MiB for the store. Generations were small and frequent, and each made five files: two parts of heads and bodies, and the header.
Three of four running members spent up to 20 s of each minute at the write stop.

The samples show compactions of level 0 running back to back, 27 s each, while no file of the last level changed for five minutes. Each locks the whole base level, so that level's own compaction can only start in between, and it loses
on score. The base level had grown to 2 GB against a target of 512 MB, which made the next compaction longer still. Both scores grow with that size, so level 0 always wins once

    new files a second > compaction's bytes a second x the trigger of 24 files / (the base level's target + level 0's bytes)

which is about 2.7 files a second at 75 MB/s. The run made 4 to 5. This is inferred from file times and sizes; RocksDB's own log was not at a level to confirm it.

| Change | Result |
| --- | --- |
| One part for a generation below 64 MiB, so three files | Alone, on one member of the running group: still 2-4 s a minute at the stop, with 5 GB of debt that it had inherited |
| Also a base level no larger than the store's memory | A new run with 192 MiB of cache: in eleven minutes three members never reached the stop, though two came near it, and the fourth spent 139 s there. Before, three of four spent 149 s there in five minutes. These are single runs with different data, so no gain is proven |

The second change leaves stores with 512 MiB or more as they were, so **a storm at the default sizes can still reach the stop**.

RocksDB's log later showed another cause than the one inferred here; see [compaction.md](compaction.md).
