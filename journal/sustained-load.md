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
