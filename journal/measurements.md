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
