# Measurements

The benchmark runs behind [docs/reference/performance.md](../docs/reference/performance.md), and the earlier ones. [baseline.md](baseline.md) has the comparisons with the baseline commit, and
[fleet.md](fleet.md) the runs on separate machines. Unless a section says otherwise, the machine is a 32-core AMD EPYC virtual machine with Java 25 that ran nothing else.

## Before tuning

Single runs at `8096bdf`, with no violation in any run whose check finished.

| Benchmark | Result |
| --- | --- |
| `storm`, 24 sites, 10 cut with 400,000 | Healed in 39.6 s. Ack p99 100 ms, live verdict p99 489 ms. Cut site node 314 MB, connected 169 MB. The cut sites used 580 of 981 CPU seconds |
| `commit`, standard, 120 × 400,000 | 575,000 verdicts/s, 8.3 µs per write and member, live p99 363 ms, 2.8 GB. Without admission control it drained in about 103 s in place of 83; that run's check timed out |
| `snapshot`, 1,000,000 records | 1.74 times the wire time |
| `steady` | Longest wait 227 ms after a kill, 385 ms in a pause. 9,300 single and 46,000 batched writes/s |
| `replay`, `disjoint` and `hot-key` | 400,000: 4.9 and 7.0 CPU seconds, 0.6 and 7.0 s stale. 4,000,000: 176 and 99 CPU seconds |

`long-tail` with 12,000,000 writes at `fe58a1b`, on a machine with a load average of 40: built in 271 s, restarted in 99.6 s, healed in 177.7 s. The largest cut site node had 1.63 GB. No violation.

`commit` with all five members and the driver on 16 CPUs of a machine that other work was using, single runs: `standard` with 40 sites and 16,000,000 writes made 433,000 verdicts/s, and `reservations`
with a 2 GiB cache 419,000. Both cost 6.8 µs per write and member, with a live p99 of about 250 ms.

## The cost of TLS

`bench storm --sites 12 --cut-sites 5 --backlog 400000` at `d8013a7`, alternately without and with `--secure`. No violation. The first run waited 245 CPU seconds for its host, and the others 19 to 52.

| | Plaintext | TLS |
| --- | --- | --- |
| Heal time, s | 15.68, 11.41, 12.07 | 11.89, 14.01, 12.37 |
| Node CPU while healing, s | 340, 275, 292 | 288, 328, 305 |
| CPU of the whole run, with start-up and the check, s | 1,462, 1,271, 1,304 | 1,412, 1,486, 1,499 |
| Acknowledgement p99, ms | 31, 23, 45 | 22, 39, 24 |
| Upload per write, bytes | 23.4 | 23.5 |
| Largest connected site node, MB | 158, 158, 162 | 187, 185, 192 |
| Largest cut site node, MB | 312, 311, 312 | 336, 336, 341 |

## Thirty minutes of torture

| Build | Seed | CPUs | Result |
| --- | --- | --- | --- |
| `d8013a7` | 105338734317121 | 5, shared with builds | **Failed.** A commit member that was wiped at 1,403 s was not ready 120 s later |
| `b6a1617` | The same | 3, saturated by other work | **Failed** in the same way after a wipe at 917 s, and was stopped at 1,420 s |
| `67a5fe6` | 264307864796017 | 8 of its own | **Passed.** 1,054 faults, 790,377 writes, no violation. 465 snapshots, 46,694 duplicates, 92,336 lone-node writes and 82 leader changes |
| `4ed52f0`, TLS | 226170391137925 | 16, shared with builds | **Passed.** 1,174 faults, 793,268 writes, no violation. 447 snapshots, 84,008 duplicates, 80,994 lone-node writes and 84 leader changes |
| `1b93fa3`, TLS | 128658245873969 | 16, shared with builds | **Passed.** 1,117 faults, 790,239 writes, no violation. 472 snapshots, 87,942 duplicates, 87,215 lone-node writes and 70 leader changes |

An empty member executed the whole retained Raft log, so its recovery grew with the group's age. In the first run, the next fault came 28, 41, 50, 103 and 100 s after the wipes at 120, 261, 473, 805 and 1,099 s.
A three-minute run cannot show this. `b6a1617` fetched a checkpoint only from 16,384 entries behind, which the second run had probably not reached; `4a2d864` lowered that to 1,024. In the third run, the next fault came 6 to 15 s after each of 16 wipes, with no trend.
The first run's history has 790,786 writes. It ends without the final audit, so 34 acknowledged writes have no verdict in it; the checker found nothing else.

## After tuning

Single runs, with no violation in any that finished. The `replay` figures are of `8d3f3df` and the `snapshot` figures of `519fb97`; see [replay.md](replay.md) and [snapshots.md](snapshots.md).

| Benchmark | Build | Result |
| --- | --- | --- |
| `commit`, standard, 120 × 400,000 | `67a5fe6` | 46.74 s; 1,027,026 verdicts/s; 3.5 µs per write and member; 3.97 GB |
| The same without admission control | `67a5fe6` | 130.33 s; 368,285 verdicts/s; 6.7 µs; 4.01 GB. Members executed 48.9 million writes on average, in place of 9.7 million |
| `steady`, 12 sites | `67a5fe6` | The peak held the foreground limits. Its capacity figures were lost with the end of the output |
| `steady --sites 1 --parts capacity` | `b0313bc` | 16,760 single and 64,291 batched writes/s |
| `storm`, 24 sites, 10 cut | `b0313bc` | 23.45 s, and 21.09 s without admission control. Twice the sites take over three times as long as 5 of 12, and 3.3 times the CPU; the cause was not examined |
| `long-tail` | `b0313bc` | **Not finished.** The backlog was complete at 269 s and the restart took 76.5 s. A 420 s timeout on the command ended it 74 s into the drain, before the check |

Not measured on these builds: `storm --kill-leader`, and TLS against plaintext.

## After the third round of the commit pipeline

Runs at `4ed52f0`, with no violation. [docs/reference/performance.md](../docs/reference/performance.md) has the four alternations with PostgreSQL.

`storm --sites 12 --cut-sites 5 --backlog 400000`, in the order run:

| Build | Waiting for the host, CPU s | Heal, s | Acknowledgement, read, live verdict p99, ms | Windows over their limit |
| --- | --- | --- | --- | --- |
| Baseline | 1,408 | 30.77 | 170, 112, 881 | 48 of 48, 48 of 48, 28 of 28 |
| `4ed52f0` | 285 | 8.61 | 26, 18, 147 | 10 of 12, 1 of 12, 0 of 7 |
| Baseline | 235 | 18.05 | 82, 54, 403 | 24 of 24, 19 of 24, 14 of 14 |
| `4ed52f0` | 3 | 5.73 | 17, 13, 145 | 2 of 12, 0 of 12, 1 of 7 |
| Baseline | 9 | 14.74 | 41, 29, 432 | 24 of 24, 11 of 24, 14 of 14 |
| `4ed52f0` | 0 | 5.22 | 16, 12, 130 | 3 of 12, 0 of 12, 0 of 7 |

Earlier alternations with PostgreSQL, at `b0313bc`: 407,497, 427,015 and 452,898 against 924,756, 904,290 and 659,359, where the last overlapped another benchmark.

`long-tail` on one 8-core machine: at `8c4f0a6`, 332 s to build, 99 s to restart and 176 s to drain, with acknowledgement and read p99 of 217 and 1,122 ms; at `4ed52f0`, 349, 96 and 179 s, with 99 and 147 ms.

The loss in batched capacity ([site-latency.md](site-latency.md)) was measured again, both builds at once on 12 CPUs each: 39,400 and 36,100 at `8c4f0a6`, against 35,400 and 36,400. Its cause is still unknown.

Single runs at `1b93fa3`, with no violation. The host was contended: the virtual CPUs waited for it for 277, 492 and 485 s. How much of the slowdown is the host's, and how much the
lower latency target's, these runs do not show.

| Benchmark | Result |
| --- | --- |
| `commit`, standard, 120 × 400,000 | 72.9 s; 658,581 verdicts/s; live p99 370 ms; 3.99 GB |
| `storm`, 24 sites, 10 cut | 43.2 s; acknowledgement, read and live verdict p99 of 76, 52 and 313 ms |
| `storm --kill-leader`, 12 sites, 5 cut | 17.8 s; 62, 39 and 1,327 ms. The longest acknowledgement took 102 ms |

The 24-site storm was then alternated with the former admission settings. The shorter queue costs about a quarter of the heal time, and takes a fifth off live verdict p99. Neither holds the limits.

| Latency target; least budget | Heal, s | Live verdict p99, ms | Waiting for the host, CPU s |
| --- | --- | --- | --- |
| 30 ms; 1 MiB | 20.76, 16.69, 15.19 | 377, 283, 226 | 87, 17, 5 |
| 20 ms; 512 KiB | 21.33, 19.84, 25.16 | 220, 196, 229 | 30, 24, 66 |

## Simulator

| Build | Seeds | Result |
| --- | --- | --- |
| `4ed52f0` | 900001 to 910080 | **Seed 908412 failed**; see [bugs.md](bugs.md) |
| `1b93fa3` | 908412, 950001 to 950150, and 1000001 to 1010080 | All pass. The last range had 209,312 snapshots, 19,790,773 duplicates, 2,001,055 lone-node writes and 23,505 leader changes |

## Sites at `0c94d0b9`

In the order run, alternating with release 0.1.0. No run had a violation. The long tails, `snapshot`, `replay` and the capacity ran on 8-core machines.

| Benchmark | Release 0.1.0 | `0c94d0b9` |
| --- | --- | --- |
| `storm`, 17 sites, 7 cut: heal, s | 13.1, 9.3, 9.5 | 16.3, 15.7, 14.4 |
| Acknowledgement p99, ms | 37, 29, 25 | 65, 204, 109 |
| Read p99, ms | 25, 20, 18 | 22, 132, 43 |
| Waiting for the host, with the runs that followed, CPU s | 60, 2, 2 | 34, 24, 10 |
| `steady`, 3 sites: acknowledgement p99, ms | 3.76, 3.74, 3.44 | 4.99, 5.06, 6.05 |
| Capacity, single writes/s | 7,680; 6,533; 5,931 | 5,470; 5,817; 6,112 |
| Capacity, batched writes/s | 34,833; 33,341; 32,440 | 24,652; 23,473; 26,457 |
| Single writes/s on 8 CPUs of the 32-core machine, beside three other benchmarks | 8,606; 8,353; 10,783 | 6,463; 7,776; 11,631 |
| `long-tail`, 400,000: restart, s | 7.58, 6.76, 6.66 | 4.84, 4.38, 4.12 |
| Heal, s | 7.54, 6.75, 7.02 | 13.04, 13.00, 14.25 |
| `snapshot`: heal, s | 6.47, 6.69, 6.58 | 7.09, 6.87, 6.85 |
| `replay`, `hot-key`: staleness, s | 5.10, 5.44, 5.41 | 2.17, 2.26, 1.86 |
| `replay`, `disjoint`: CPU s | 1.00, 0.93, 1.00 | 1.10, 1.27, 1.12 |

The warehouse runs with 40,000 records are the default ones of [drain-latency.md](drain-latency.md#the-scheduler), whose build was a few commits earlier.

Batched capacity is a quarter below that of 0.1.0. That was not examined; the two builds also differ in their members and their drivers, which share the machine.

The tail of 12,000,000 writes was built in 315 s, restarted in 10.0 s and healed in 218 s. Its longest read took 4.1 s. The three views shrank from 6.4 GB each during the drain, and the disk's free space never fell below 1.7 GB of the 3.0 at its start.

In `catch_up.py` at 200 MB, a returning node's peers read 168 MB and wrote 142 MB without sending a snapshot, where the runs below read 9 to 16 MB. A compaction at the peers is the likely cause.

## Earlier figures of stalls and catching up

The stalls are of `d6114524`, and catching up is of `8aee115b`, which the tables call "Now". A member's memory was level at 4.2 GiB over 490,000,000 writes of `bench commit` in an earlier build.

### Costly batches and other stalls

These ran with all 11 nodes on one 8-core machine, once on each of three such machines. `tools/bench/scripts/costly_batch.py` sends one batch of 1,000 writes to a site node.
The table has the longest waits of other clients, which should grow by at most 100 ms and 500 ms.

| Batch | Acknowledgement at that node | Verdict at another site |
| --- | --- | --- |
| None | 14-29 ms | 26-41 ms |
| A procedure of 3,000,000 steps | 49-120 ms | 61-114 ms |
| `book_dock` on one dock day, second and third batch | 30-86 ms | 148-397 ms |
| The same, as the first bookings after the nodes' start | **184-252 ms** | **472-928 ms** |

| `tools/bench/scripts/site_stalls.py` | Measured |
| --- | --- |
| Merging two tails of 400,000 reservations, until all three nodes show both | 17-19 s |
| Grouping 100,000 exceptions (`--writes 100000`, one run on a busy shared machine, like the next two rows) | 1.4-1.7 s |
| Acknowledgement p99 of one client meanwhile | 19 ms, against 16 ms between the groupings |
| Listing exceptions after 100,000 were deleted | 108 ms, in slices, the first time; then at most 2 ms |
| A `latest` scan of 1,000 records of 3.8 KB at 5 Mbit/s | 6.3 s |

### Catching up

Each figure is the range of three runs, one on each of three 8-core virtual machines, alternating with release 0.1.0. A machine runs all nodes, behind uplinks of 20 Mbit/s and 50 ms.
The data fits the page cache. Every answer was checked.

| `./oxbow bench snapshot`: 1,000,000 new records, under load | Target | 0.1.0 | Now |
| --- | --- | --- | --- |
| Heal time, s, for 5.5 s on the wire | 9.2 | 6.1-7.4 | 6.1-7.9 |
| Runs within the foreground limits | 3 | **1** | **1** |
| Worst window's acknowledgement p99, ms | 20 | **9-151** | **12-59** |

`tools/bench/scripts/catch_up.py --records N` rewrites 10,000 records of 1 KB during each outage, without other load. The target is at most 1.5 times the bytes and CPU time in ten times the data.
Reads include sockets, and CPU time includes idle work and compilation.

| Stored data | 0.1.0, 20 MB | 0.1.0, 200 MB | Now, 20 MB | Now, 200 MB |
| --- | --- | --- | --- | --- |
| **A site returns**, s | 2.9-3.0 | 2.8-3.1 | 3.0-3.1 | 2.9-3.1 |
| Sent, MB | 6.4 | 6.4-6.5 | 6.5 | 6.5 |
| Members: read, MB | 27-28 | **177-178** | 13-15 | 14-15 |
| Members: written, MB | 0-12 | 0-0.5 | 0 | 0 |
| Members: CPU time, s | 4.1-5.1 | 3.0-5.7 | 4.4-5.7 | 2.7-6.2 |
| Site's three nodes: read, MB | 46-119 | **199-241** | 125-171 | **171-240** |
| Site's three nodes: written, MB | 44-112 | 199-239 | 123-149 | 169-237 |
| Site's three nodes: CPU time, s | 3.6-5.9 | 3.1-7.0 | 4.8-6.4 | 4.0-6.4 |
| **A site node returns**, s, with its start | 1.0-2.0 | 1.9-3.0 | 1.3-2.2 | 2.0-2.6 |
| Sent, MB | 6.2 | 6.2 | 6.2-11.7 | **10.0-16.8** |
| Peers: read, MB | 20-29 | **176-179** | 6-11 | **9-16** |
| Peers: CPU time, s | 0.4-0.6 | **0.9-1.7** | 0.2-0.6 | 0.4-0.6 |
| The node: read, MB | 70-85 | 28-61 | 57-86 | **112-180** |
| The node: written, MB | 50-58 | 16-48 | 43-61 | 91-156 |
| The node: CPU time, s | 3.2-5.1 | 3.6-6.5 | 3.7-5.9 | 5.2-6.9 |
| **Another site subscribes**, s | 5.3-5.4 | 50 | 5.4-5.6 | 51 |
| Its longest verdict meanwhile, s | 5.3-5.4 | 50 | 0.24-0.30 | 0.57-0.68 |

Most of what the receivers read and write is compaction. A returning node may get the same frames from both peers.

On five 8-core members with TLS, `bench commit --workload warehouse --records 10000 --sites 120 --writes 2400000 --live-sites 180 --live-rate 222 --outage 40s`
alternated with the same plus `--truncated` and 64 MiB of `log.retention_bytes`. The target is 1.3 times the heal time from the log.

| 120 sites return | From the log | From behind it |
| --- | --- | --- |
| Heal time, s | 15.9, 13.6, 14.7 | 16.7, 15.8, **45.5** |
| Transfers for each site | 0 | 1 |
| Downloaded for each write, bytes | 180-187 | 169-217 |
| A member's disk writes for each write, bytes | 270-530 | 340-1,650 |
| A member's file reads for each write, bytes | 80-270 | 120-1,100 |
| Live verdict p99, ms | **254-328** | **276-367** |

[journal/catching-up.md](catching-up.md) has what is known about the slow run.

In one run of `tools/bench/scripts/site_disk_use.py --seconds 600` on a shared 32-core machine, a site node took 1,200,000 bookings and cancellations with a peer down and every retention
at 20 s. From the 40th second on, its directory stayed between 15 and 27 MiB, and it ended at 20 MiB.

## The commit group and the simulator before release 0.2.0

| Figures in performance.md | Build |
| --- | --- |
| The first two storms of 48,000,000 writes, and the latency targets | a25931fd |
| The third storm, the leader's kills and the warehouse workload | 98af2cd6 |
| PostgreSQL | 2c85c0ce |
| The whole fleet | 0c94d0b9 |
| A dead member, and 20 ms between the members | a1af2381 |

The commit group's hot path did not change between those builds. The run with 20 ms delayed all that the members sent by 10 ms, and shortened the stand-ins' own round trip to 40 ms.

| Build | Seeds | Result; [bugs.md](bugs.md) has the causes |
| --- | --- | --- |
| 98af2cd6 | 1,000 from each of 5080000, 5090000, 5100000, 5110000 and 5120000 | 4 failed: two by a hidden exception, one by a slow client and one by the simulated store. All 39 planted bugs were caught by seed 13 |
| 0c94d0b9 | About 9,500 of 6000000 to 6009999 | 5 failed: two by repeated expiry, one each by a silent checkpoint sender, a missing mark and the order of a recovery. Repeated expiry also exhausted one process's heap |
| e56eace3 | 8,234, from 6002600, 7200000, 7210000 and 7220000 | **Seed 7220989 failed, and is [not fixed](site-recovery.md#left-open)** |

## Earlier comparisons with PostgreSQL

These are from other days and builds than the reservations in performance.md, on 16 cores. The first row has those reservations.

| Verdicts/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Release 0.1.0, with its smaller records and no write log | 878,000 | 1,006,000 | 1,121,000 |
| 3,000,000 moves of 400,000 pallets of 1 KB: PostgreSQL with `--split-details` | 555,000 | 619,000 | 563,000 |
| Oxbow | 627,000 | 557,000 | 716,000 |
| Ratio | **1.13** | **0.90** | **1.27** |

## The performance page before release 0.7.0

The tables that compare with release 0.1.0 are of `0c94d0b9`. The others were recorded between `63144aa7` and `982da913`, and the targets are those of that time.

One virtual machine runs all nodes, the fault proxy and the load driver, with Java 25. It has 32 AMD EPYC cores or, where stated, 8; its `fdatasync` takes about 0.15 ms. The hosts are shared, and
the 8-core machines differ in speed by up to two times. Runs alternated with release 0.1.0, each with its own load driver. Every answer was checked, and no run had a violation.

### Storm

`./oxbow bench storm --sites 17 --cut-sites 7 --backlog 400000 --warmup-seconds 10`

| | Target | Measured | Release 0.1.0 |
| --- | --- | --- | --- |
| Heal time, s | 60 for 120 sites | 14.4-16.3 | 9.3-13.1 |
| Verdicts/s | 840,000 for 120 sites | 174,000-197,000 | 216,000-303,000 |
| Acknowledgement p50, ms | | 6.2-6.9 | 4.3-5.9 |
| Acknowledgement p99, ms | 20 | **65-204** | **25-37** |
| Tentative read p99, ms | 20 | **22-132** | 18-**25** |
| Live verdict p99, ms | 150 | **229-477** | **167-218** |
| Upload per write, bytes | 40 | 29 | 23 |
| Download per write, bytes | | 36 | Not measured |
| CPU time of the members, s | | 120-130 | 51-60 |
| CPU time of the cut sites, s | | 140-155 | 109-141 |

**This storm is slower than with 0.1.0, and its latency is worse.** The 56 nodes share one disk and keep the CPUs about 80% busy, and the members use twice the CPU time
([journal/drain-latency.md](drain-latency.md)). The uplinks alone need 4.6 s.

### One warehouse site

Each of the site's nodes has one core. The site has 200,000 pallets of about 1 KB. Release 0.1.0 has no such workload.

```
./oxbow bench storm --workload warehouse --sites 1 --cut-sites 1 --backlog 400000 --warmup-seconds 8 \
  --cpus site-001-a=0 --cpus site-001-b=1 --cpus site-001-c=2
```

| On a shared machine of 32 cores | Target | 20 Mbit/s, seven runs | `--records 5800000 --body-share 0.005`, one run without pinning |
| --- | --- | --- | --- |
| Heal time, s | 8 | 7.6-**11.9** | 6.8 |
| Upload per write, bytes | 34 | 23 | 23 |
| Download per write, bytes | 40 | 36-**43** | 34 |
| Acknowledgement p99 of the worst window, ms | 20 | 15-**41** | **31** |
| Tentative read p99 of the worst window, ms | 20 | 9-**22** | 16 |
| Peak memory of a site node, with its import, MiB | 400 | 365-390 | 317 |

Other jobs shared the disk and the processors, and the slow runs cost the site up to 65% more CPU time than the fastest. The drain fills the core of the node with the uplink.
With `--uplink-mbit 2 --records 20000` on an idle machine, the heal takes 50 to 51 s, with a p99 of 11 to 15 ms for acknowledgements and 7 to 11 ms for reads.
[journal/split-records.md](split-records.md#one-site-with-7-gb) has the only runs of a site with 7 GB.

### Bad uplinks

One site heals 2,000 pallets of 200 bytes, which it wrote (*backlog*) or missed, over `oxbow fault throttle`, `delay` and `cut`, without TLS. The target is 1.3 times the link's own
time, plus 10 s and three round trips, counted while the link is up. The round trip is 100 ms unless stated. [links.md](../docs/internals/links.md) explains the mechanism and its limits.

| Workload | kbit/s | Up/down, s | Heal, s | Of that, up | Target |
| --- | --- | --- | --- | --- | --- |
| Backlog | 64; 16 | Steady | 61; 233 | 61; 233 | 81; 292 |
| Backlog | 64 | 20/5; 10/5 | 75; 85 | 60; 60 | 81 |
| Backlog | 16 | 20/5 | 286 | 231 | 292 |
| Backlog | 256 | 5/5 | 35 | 20 | 28 |
| Backlog, round trip 2; 5; 10 s | 1,000 | Steady | 12; 24; 44 | 12; 24; 44 | 21; 30; 45 |
| Missed | 64; 32; 16 | Steady | 52; 101; 191 | 52; 101; 191 | 74; 139; 267 |
| Missed | 256; 64 | 10/5; 20/5 | 19; 61 | 14; 51 | 26; 74 |
| Missed, as a snapshot | 64; 16 | Steady | 54; 212 | 54; 212 | 74; 267 |
| Missed, as a snapshot | 64 | 20/5; 10/5; 5/5 | 64; 78; 103 | 54; 53; 53 | 74 |
| Missed, as a snapshot | 16 | 20/5 | 259 | 209 | 267 |

`tools/bench/scripts/lossy_uplinks.py --bare` measures the same over real TCP, with TLS, 2% packet loss and an MTU of 1,500. The target is 1.3 times one bare TCP connection that carries the heal's bytes in both
directions at once. Each row is one run.

| Workload | kbit/s | Up/down, s | Congestion control | Heal, s | Bare TCP, s | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Backlog; missed | 16 | 20/5 | CUBIC | 560; 356 | Over 560; 313 | Below 1; 1.1 |
| Backlog | 16 | 5/5 | CUBIC | 27% done after 560 | Not run | |
| Backlog | 64 | 10/5 | CUBIC | 138 | 234 | 0.6 |
| Backlog | 256 | Steady | CUBIC; BBR | 23; 19 | 21; 16 | 1.1; 1.2 |
| Backlog | 1,000 | Steady | CUBIC; BBR | 7.0; 8.2 | 4.6; 4.0 | **1.5; 2.1** |
| Missed | 1,000 | Steady | CUBIC; BBR | 5.5; 5.4 | 4.7; 3.6 | 1.2; **1.5** |
| Backlog, round trip 10 s | 1,000 | Steady | CUBIC; BBR | 135; 209 | 101; 191 | **1.34**; 1.1 |
| Backlog; missed, 40,000 pallets, round trip 50 ms | 20,000 | Steady | BBR | 7.9; 6.6 | 5.4; 4.1 | **1.5; 1.6** |

At 64 kbit/s, while a neighbour rewrites 3,000 shared records 1,500 times a second, a verdict takes 3 to 7 s.

### Steady load

| Command, after `./oxbow bench steady` | Figure | Target | Measured | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| `--sites 3 --rate 300 --parts peak --duration 12s` | Acknowledgement p50, ms | 3 syncs and the LAN round trip: about 0.5 | **1.7-2.0** | **1.6-1.8** |
| | Acknowledgement p99, ms | 5 | **5.0-6.1** | 3.4-3.8 |
| | Tentative read p99, ms | 20 | 2.3-2.9 | 2.3-2.6 |
| | Verdict p99, ms | 75 | 64-67 | 63 |
| `--sites 3 --secure --parts kill,pause`, two runs on 8 CPUs | Longest wait after a kill, ms | 500 | 184-293 | Not run |
| | Longest wait in a pause, ms | 500 | 213 | Not run |
| `--sites 1 --parts capacity`, on a slow 8-core machine | Single writes/s | 20,000 | **5,500-6,100** | **5,900-7,700** |
| | Batched writes/s | 200,000 | **23,000-26,000** | **32,000-35,000** |

[journal/site-accept-path.md](site-accept-path.md) has the limits of one site's capacity. The busiest site of the standard workload needs 1,070 writes a second.

### Replay

`./oxbow bench replay --shape SHAPE --tail N`, on 8 cores. The tails of 40,000 and 4,000,000 ran once, side by side.

| | Target | `disjoint` | `hot-key` | `merge` |
| --- | --- | --- | --- | --- |
| CPU time at 40,000, s | | 0.17 | 0.48 | 2.2 |
| CPU time at 400,000, s | | 1.1-1.3 | 3.5-3.7 | 13.3 |
| The same with release 0.1.0, s | | 0.9-1.0 | 3.5 | Not run |
| CPU time at 4,000,000, s | | 15.8 | 36.8 | 149 |
| Growth of the last step, from the median | 12 times | **14.1** | 10.2 | 11.2 |
| Staleness at 400,000, s | 2 | 0.01 | 1.9-**2.3** | |
| The same with release 0.1.0, s | 2 | 0.01-0.04 | **5.1-5.4** | |

`disjoint` replays no write at any size.

### Long tails

`./oxbow bench long-tail --backlog N`, on 8 cores. The cut site's three nodes are killed and restarted before the link returns.

| Tail | Figure | Target | Measured | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| 400,000 | Restart, s | 5 | 4.1-4.8 | **6.7-7.6** |
| | Heal time, s | | 13.0-14.3 | 6.8-7.5 |
| | CPU time of the members in the heal, s | | 53-57 | 22-25 |
| 400,000 with `--workload warehouse` | Restart, s | 5 | 4.0 | |
| | Heal time, s | 15 | 10.1 | |
| 12,000,000 | Restart, s | 30 | 10.0 | Not run |
| | Heal time, s | | 218 | Not run |
| | Acknowledgement p99 in the heal, ms | 20 | **204** | Not run |
| | Tentative read p99 in the heal, ms | 20 | **403** | Not run |

The standard tail **heals in twice the time of 0.1.0** here, where five newly started members share the site's CPUs. The warehouse run had 8 CPUs of the 32-core machine. The tail of 12,000,000 takes 6.4 GB for the view and 2.3 GB for the log
at each node. To fit the disk, that run had one view on a tmpfs, `site.retained_write_bytes=0` and a `log.retention_bytes` of 256 MiB.

### Costly batches

`tools/bench/scripts/costly_batch.py` sends one batch of 1,000 writes to a site node. The longest waits of other clients should grow by at most 100 ms and 500 ms. This is one run, on 8 CPUs that other work kept busy.

| Batch | Acknowledgement at that node, ms | Verdict at another site, ms |
| --- | --- | --- |
| None | 34 | 83 |
| A procedure of 3,000,000 steps | 133 | 340 |
| `book_dock` on one dock day, three batches | 60-94 | 257-499 |

### Catching up

`./oxbow bench snapshot`, on 8 cores: a site returns to 1,000,000 new records, under load. They take 5.5 s on the wire.

| | Target | Measured | Release 0.1.0 |
| --- | --- | --- | --- |
| Heal time, s | 9.2 | 6.9-7.1 | 6.5-6.7 |
| Worst window's acknowledgement p99, ms | 20 | **28-52** | **30-58** |
| Worst window's tentative read p99, ms | 20 | 19-**35** | 16-**27** |

`tools/bench/scripts/catch_up.py --records N` rewrites 10,000 records of 1 KB during each outage, without other load. The target is at most 1.5 times the bytes and CPU time in ten times the data.
Each size ran once, on an 8-core machine of its own, with the data in the page cache. Reads include sockets, and all figures include compaction and idle work.

| Stored data | 20 MB | 200 MB |
| --- | --- | --- |
| A site returns, s | 3.1 | 3.2 |
| Sent, MB | 6.5 | 6.6 |
| Members: read, MB | 15 | **36** |
| Members: written, MB | 0 | 14 |
| Members: CPU time, s | 6.1 | 7.9 |
| The site's three nodes: read, MB | 123 | **235** |
| The site's three nodes: written, MB | 107 | 228 |
| The site's three nodes: CPU time, s | 5.9 | 5.9 |
| A site node returns, with its start, s | 1.6 | 1.5 |
| Sent, MB | 10.5 | **18.1** |
| Peers: read, MB | 9 | **168** |
| Peers: written, MB | 3 | 142 |
| Peers: CPU time, s | 0.4 | **1.2** |
| The node: read, MB | 62 | **195** |
| The node: written, MB | 52 | 170 |
| The node: CPU time, s | 4.7 | 5.5 |
| Another site subscribes, s | 5.8 | 51 |
| Its longest verdict meanwhile, s | 0.40 | 0.44 |

Changes of random keys overlap every table file, so they can start a compaction of the whole store. A returning node may get the same frames from both peers.
[journal/measurements.md](#earlier-figures-of-stalls-and-catching-up) has release 0.1.0's figures, and past runs of disk use and other stalls.

### Memory

| Peak resident memory, MB | Target | Measured | Release 0.1.0 | Run above |
| --- | --- | --- | --- | --- |
| Connected site node | 150 | **184-190** | **163-171** | Storm, steady load |
| Site node with 400,000 tentative writes | 400 | 324-339 | 326-351 | Storm, long tails |
| The same with the warehouse workload | 400 | 377-397 | | One warehouse site |
| The same, while it imports its 200,000 pallets with 8 CPUs | 400 | **405-414** | | Long tails |
| Site node with 12,000,000 tentative writes | 2,000 | 1,080 | Not run | Long tails |
| Commit node with a resident heap of 3 GiB | Bounded | 3,520-3,610 | 3,500-3,540 | All on 32 cores |

### Bulk load

`import --bulk` loads 24 partitions on 8 cores, with the freight pack's record rules. The times include its start and the backup.

```
tools/bench/scripts/bulk_load_input.py input
taskset -c 0-7 oxbow import --bulk input/csv --allow-unknown-partition --key 'pallet/{pallet_id}' --type weight=integer
taskset -c 0-7 oxbow import --bulk input/jsonl --allow-unknown-partition
```

| Input | Target | Measured |
| --- | --- | --- |
| 24,000,000 pallets of three fields, records/s | 1,000,000 | **882,000-907,000** |
| 200,000,000 of them, with `--partitions 200`, in one run | 1,000,000 | **934,000** |
| 2,400,000 pallets of 1.2 KB, MB/s | 100 | 118-140 |

At the second rate, 2 TB would take four to five hours. A partition that exceeds its share of a third of the heap is stored in several runs, which costs more.

### A large store

Five idle members share one machine with 32 cores, and have the default caches. The store's files are in the page cache. Each column is one run, with three restarts.

```
oxbow bench store --sites 300 --records 1520000 --body-share 0 --store stores       # or --records 152000
tools/bench/scripts/large_store.py stores/warehouse-*
```

| | Target | 50,160,000 records | 501,600,000 records |
| --- | --- | --- | --- |
| Store, GB | | 1.3 | 11.9 |
| A killed member serves again, s | 15 | 3.5-3.6 | 3.3 |
| Its peak memory until then, MB | 1.5 times the small store's | 491-495 | 498-518 |
| Blocks read for a new reservation | 0.02 | Under 0.0001 | Under 0.0001 |
| Blocks read for a new pallet with a random barcode, from the 60,000th to the 120,000th | 0.02 | **0.24** | **1.19** |
| Backup, s | | 2.6 | 9.8 |
| Records that a member compares in a second, with `digest.interval_millis=1` | | 209,000 | 246,000 |

A new pallet's id lies among all others, so it needs [their filters](../docs/operators/capacity.md#memory).

The next table is one run on the machines of [the commit group alone](../docs/reference/performance.md#the-commit-group-on-five-machines), with 237,600,000 records in 5.4 GB and 40,000 live writes/s. One member is killed, backed up, killed again and wiped.
The limit of a live verdict's p99 is 150 ms.

| Operation | Result | Median and worst of each second's p99, ms | Seconds above the limit |
| --- | --- | --- | --- |
| None, at the end | | 97, 137 | 0 of 50 |
| First kill, while it led | Serves after 8.5 s | Worst **1,842** | **All**, as in the 8 s before it |
| Backup | 6.5 GB at 430 MB/s | 106, **379** | **5 of 17**, at its start |
| Second kill | Serves after 11.2 s | 93, 115 | 0 of 13 |
| Rebuild | 7.3 GB at **167 MB/s**; serves after 71 s | 99, **184** | **3 of 72** |

An earlier plain copy between such machines ran at 265 MB/s, so the rebuild reached about 63% of that, against a target of 70%.
With a tenth of the records, the member served again after 9.3 and 8.8 s. Its peak memory was 9.3 GB, against 9.2 and 9.5 GB, and its rebuild ran at 114 MB/s.

#### An hour of load

The same store took 40,000 live writes/s for an hour on other machines, with verdicts that expired after 20 minutes and tombstones after 40. The driver had no room for the feed, so the answers were not checked.

| Over each of the six periods of ten minutes | Measured |
| --- | --- |
| Live verdict p50, ms | 78-83 |
| Median of each second's p99, ms | 99-109 |
| Seconds with a p99 above 150 ms, of 600 | **37-79**; the worst had 1,537 ms |
| A member's highest compaction debt, MB | 130-246 |
| Its lowest heap after a collection, once the cache is full, GB | 2.7-3.2 |

No member restarted. Once the logs had reached their limits, a member's disk use grew by about 0.8 GB in ten minutes, or 35 bytes a write.

### Commit group against PostgreSQL

[`bench commit` and PostgreSQL 18.6](../docs/reference/benchmarks.md#postgresql) alternate on the same 16 AMD EPYC cores, which run all five nodes and the load. The target is twice PostgreSQL's rate, and neither system has witnesses.

| Verdicts/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 6,000,000 reservations: PostgreSQL | 465,000 | 441,000 | 389,000 |
| Oxbow | 463,000 | 558,000 | 570,000 |
| Ratio | **1.00** | **1.27** | **1.46** |

[journal/measurements.md](#earlier-comparisons-with-postgresql) has the rate of release 0.1.0, and the only runs with large pallets.

**On shared processors, this release has half the rate of 0.1.0.** Every member checks, logs and stores every write, which is faster on five machines and costs five times on one.
Both systems postpone work past the end of the run: Oxbow its compaction, and PostgreSQL its checkpoint.

The journal has the only runs of [cold keys](cold-keys.md#five-members-with-hints), [sustained load](compaction.md), [single cold reads and new ids](cold-reads.md)
and [a member's return](member-catch-up.md#with-compaction-repaired).

## Release 0.7.0 on one machine

No run had a violation. The commands are those of the performance page.

The first series alternated `cd4feb9e` with release 0.6.0. The host was contended at first, so its storms do not compare. The third run of `cd4feb9e` was left out for lack of time.

| In the order run | 0.6.0 | `cd4feb9e` | 0.6.0 | `cd4feb9e` | 0.6.0 |
| --- | --- | --- | --- | --- | --- |
| Waiting for the host, over all benchmarks of the run, CPU s | 2,002 | 256 | 516 | 14 | 9 |
| `storm`: heal, s | 43.0 | 19.4 | 24.9 | 16.5 | 15.6 |
| Acknowledgement and live verdict p99, ms | 1,012; 1,606 | 80; 301 | 121; 330 | 37; 303 | 27; 219 |
| CPU time, s | 742 | 442 | 530 | 396 | 377 |
| `commit`: verdicts/s | 485,000 | 685,000 | 562,000 | 625,000 | 604,000 |
| `steady`: acknowledgement and verdict p99, ms | 8.3; 73 | 8.0; 72 | 7.0; 68 | 5.5; 67 | 6.7; 68 |

The second series ran release 0.1.0, release 0.6.0 and `eada9371` in turn.

| `storm` | 0.1.0 | 0.6.0 | `eada9371` |
| --- | --- | --- | --- |
| Heal, s | 11.7, 11.4, 9.5 | 16.2, 16.1, 15.5 | 16.7, 15.5, 19.3 |
| Acknowledgement p99, ms | 29, 29, 38 | 36, 31, 114 | 43, 32, 54 |
| Live verdict p99, ms | 196, 202, 194 | 226, 264, 303 | 254, 224, 262 |
| CPU time, s | 251, 257, 214 | 382, 398, 381 | 398, 386, 441 |
| Waiting for the host, over all benchmarks of the run, CPU s | 59, 13, 4 | Counted with 0.1.0 | 52, 1, 170 |

The members' CPU time fell by about a quarter from 0.6.0 in `bench commit`, but not in this storm. That was not examined.
On 16 cores, `bench commit` had a live p99 of 125 to 147 ms and took 124 to 140 s of CPU time, against 64 to 76 ms and 81 to 93 s with 0.1.0.

The third series alternated release 0.6.0 with `941e0afc` on a quiet host. The capacity ran on 24 cores, and the replay at the same time on the other 8.

| | 0.6.0 | `941e0afc` |
| --- | --- | --- |
| Single writes/s | 10,215; 9,679; 8,731 | 9,232; 8,123; 7,975 |
| Batched writes/s | 43,464; 47,084; 45,015 | 31,065; 32,028; 31,461 |
| `replay`, `hot-key`, 400,000: staleness, s | 6.28, 5.67, 6.16 | 6.79, 7.27, 6.38 |

**Batched capacity fell by 30%.** One run of `eada9371` on 32 cores gave 7,539 and 27,317 writes/s. The commits were not bisected, and no profile was taken.
The staleness was about 2 s at `0c94d0b9`, so most of that loss predates release 0.6.0. It was not examined either.
