# The storm on five machines

## Question

One machine cannot hold five 8-core members, nor give each a disk of its own. How long does the warehouse storm take on the full-size store, and which stage limits it, before and after each change of the members?

## Method

Five members and a driver on virtual machines of 8 cores, and three witnesses on 2 cores, with TLS and a round trip of 2 ms. A software tunnel takes up to a core of each machine, and the hosts take more, as `steal` in `/proc/stat` shows.
Each member builds the store with `bench store --sites 300 --records 720000`, which gives 237,600,000 records. The run is `bench commit --workload warehouse --sites 120 --live-sites 180 --live-rate 222 --outage 120s`, with direct reads and no scheduled backups.

## Baseline

At bdec79bf, with a backlog of 12,000,000 writes, `--body-share 0.01` (7.5 GiB), and caches of 1,280 and 640 MiB. One run, which was stopped after 336 s of draining, so its answers were not checked.

The group gave 49,000 verdicts/s, of which about 40,000 were live. At that rate the 48,000,000 writes would take about 90 minutes. The live p50 was 1.3 to 2 s, and the p99 about 60 s.
Reads of the store took 3.1 of the 5 cores that a member used. The hosts took 14%, 42%, 5%, 4% and 61% of the five machines' time in one sample of 10 s. The two slowest members fell minutes behind, and a third that was 2,500,000 CSNs behind still fed its sites.

## After the first changes

One set of machines, `--body-share 0.028` (12 GB), caches of 2,048 and 640 MiB, and a backlog of 24,000,000 writes with 0.46 cold keys a write. Each row is one run, and rates exclude the 40,000 live writes/s.

| Commit | New in it | Outage | Backlog verdicts/s | Live p50, p99 | Checked |
| --- | --- | --- | --- | --- | --- |
| 68ffd150 | Supplied values, table reads through io_uring, flat hints, uploads by columns | 120 s | 151,000 | 125 ms; 150 to 680 ms by second | No: stopped after 78 s |
| ab0a6db3 | Keys predicted from arguments, a cache of data blocks, packed verdicts | 60 s | 206,000: healed in 116 s | 152 ms; 2,925 ms | Yes |
| ab0a6db3 with `admission.target_latency_millis=150` | | 30 s | About 290,000 for a minute, then 95,000 | The p50 rose to 2 s | No: stopped after 110 s |

In the second run the hosts took 5%, 7%, 54%, 19% and 5% of the members' time. The members were idle for 30 to 40% of it, so the latency of a round limited the drain, and not CPU time.
The live load alone cost a member 65 to 75 µs a write, or 2.8 cores, with a p99 of 268 ms. The tunnel and the kernel took 1.2 more.

The runs showed three faults that one machine had not:

- A member that lagged by more than its store of hints evicted those that it needed next. It then executed every block with cold reads, and fell further behind.
- After a leader change, 1,119 blocks had no hint at any member.
- In the third run one member ended up with 173 of the 300 upload links and all of the remaining backlog, while two others were half idle.

## The whole storm

Other machines, from which the hosts took 1 to 2%. The build has everything through "Keep the hints of a member that lags", except the last changes of the uplinks and of demotion. [performance.md](../docs/reference/performance.md#the-commit-group-on-five-machines) has the figures. It healed in 179 s, with every answer checked.
In the outage before it, the live p99 was 5,059 ms, with a p50 of 80 ms. That stall is not explained.

| Threads | µs a verdict, live ones included | µs a live write, before the storm |
| --- | --- | --- |
| Workers: live writes, and decoding hints | 3.4 | 16 |
| Preparing backlog at its home | 2.8 | |
| Sorting and writing tables | 1.7 | 3.5 |
| Links | 1.3 | 9.3 |
| Supplying values | 1.1 | 5.2 |
| The serial executor | 0.9 | 3.7 |
| Feeds | 0.7 | 3.2 |
| Write log | 0.5 | 2.3 |
| Raft, main loop, collector and others | 2.0 | 13 |
| Total | 14.4 | 56 |

**Roofline.** A member used 4.5 cores, the tunnel and the kernel about 1, and 2.5 were idle. If a live write costs as much in the storm as before it, the live load takes 2.2 cores and a backlog write 8.5 µs.
With no idle time that allows about 550,000 a second, or 87 s. Sixty seconds need a backlog write of 5 µs and a live one of 40 on fully busy members.

**Next.** The idle time is worth more than any stage: a round's latency limits the backlog in flight, so live writes need a way past it. Then the live write's 56 µs, and the flush that all five members repeat.
One member's collector took 2 µs a verdict, four times the others', which is not explained either.

The standard workload healed in 103 s on the same machines, with a live p99 of 9.3 s. That is no faster than [before these changes](witness-cost.md), and its latency is worse.
The p99 comes from one stall of about 10 s, in which the driver itself paused for 2.6 s, and 2,323 blocks got no hint. Whether the driver or the group began it is not known. Outside it the p99 was 130 to 200 ms, and the machines were half idle.

## A member ran out of heap

A second warehouse run, at 0268d1e4 on the same machines, healed in 166 s with a live p99 of 708 ms and no violation. A follower stopped with `OutOfMemoryError` in mid-storm, restarted, and was healthy again after 106 s.
The heap is 5 GiB for a cache of 2 GiB. After the run, four members held 2.4 to 2.6 GB of live objects. The fifth held 4.3 GB, with no more objects, so the excess is in large byte arrays.
That points to a leak, and would also explain the busy collector of the first run. [It was one](bug-idle-executor-retains-cache.md). The outage again had one stall, with a p99 of 4,448 ms.

## A rebuild

Under the live load, a member copied 13.3 GB in 65 s, or 204 MB/s. A plain TCP copy between two of the same machines ran at 265 MB/s. The driver then failed, because its outage had outlasted the feed's retention, so this run has no latency and no checked answers.

## Runs during the development of release 0.2.0

These had no witnesses and no loaded store.

Each member and the driver has a virtual machine of 8 cores and 32 GiB, with TLS. The driver stands in for 300 sites. The hosts are shared, and the slowest member sets the pace.
A software tunnel takes a core of each machine. Every verdict and record was checked. [journal/provisional-passes.md](provisional-passes.md#roofline) has the cost of each stage.

#### Standard workload

```
oxbow bench commit --topology ... --workload standard --sites 120 --writes 48000000 --live-sites 180 --live-rate 222
```

| | Target | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Heal time, s | 60 | **80.3** | **84.4** | **76.8** |
| Backlog verdicts/s | 800,000 | **598,000** | **569,000** | **625,000** |
| Live verdict p50, ms | | 126 | 126 | 122 |
| Live verdict p99, ms | 150 | **254** | **245** | **232** |
| Upload per write, bytes | 40 | 29 | 29 | 30 |
| Download per write, bytes | | 78 | 79 | 78 |

The members are about 75% busy, and each writes about 115 bytes to disk for each write. With no idle time, their processors would allow 1,150,000 a second.
`admission.target_latency_millis` trades heal time for live latency. These are single runs of 24,000,000 writes:

| Variation | Heal time, s | Backlog verdicts/s | Live verdict p99, ms |
| --- | --- | --- | --- |
| The default of 20 ms | 43.2 | 555,000 | **325** |
| 5 ms | 47.0 | 511,000 | **169** |
| 60 ms | 37.0 | 649,000 | **333** |
| The default, with the leader killed three times | 46.1 | 520,000 | **1,558** |

Each kill delayed verdicts by up to 2.1 s. The benchmark failed that run, because the last killed member had not returned when it ended; it found no wrong answer.

Three more runs of that size followed one another on the same machines, at a time when they were faster. Neither variation has a cost that exceeds the machines' own variation.

| Variation | Target | Heal time, s | Backlog verdicts/s | Live verdict p99, ms |
| --- | --- | --- | --- | --- |
| None | | 34.5 | 695,000 | **296** |
| One member is dead | | 31.1 | 772,000 | **202** |
| A round trip of 20 ms more between the members | 70% of the rate | 32.2 | 745,000 | **260** |

#### Warehouse workload

The members hold 3,000,000 pallets, or about 3 GB, which is nine times their caches. Most reads that miss those caches hit the page cache. These are single runs of:

```
oxbow machine ... --set pipeline.cache_bytes=268435456 --set pipeline.store_memory_bytes=100663296
oxbow bench commit --topology ... --workload warehouse --records 10000 --sites 120 --live-sites 180 --live-rate 222 --writes N
```

| | Target | 24,000,000 | 4,800,000 | 4,800,000, from behind the log |
| --- | --- | --- | --- | --- |
| Heal time, s | 90 for 48,000,000 | **323** | **35.2** | **31.7** |
| Backlog verdicts/s | 533,000 | **74,000** | **136,000** | **152,000** |
| Live verdict p99, ms | 150 | **491** | **260** | **315** |
| Transfers for each site | At most 1 | 0 | 0 | 1 |
| Upload per write, bytes | 60 | 43 | 44 | 43 |
| Download per write, bytes | 60 | **178** | **171** | **159** |
| The median member's disk writes per write, bytes | 280 | **916** | **529** | **622** |
| Its file reads per write, bytes | | 1,217 | 664 | 747 |

The last column adds `--truncated` and a `log.retention_bytes` of 64 MiB. It should take at most 1.3 times as long as the one before, and takes 0.9 times.

**The live load is the limit here.** Every member executes every live write, and reads its cold records. That alone takes 2 to 5 of a member's 8 cores, and the per-write figures include it.
