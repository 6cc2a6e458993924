# Measurements

Every benchmark run behind [docs/reference/performance.md](../docs/reference/performance.md), and the earlier ones. [baseline.md](baseline.md) has the comparisons with the baseline commit, and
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
