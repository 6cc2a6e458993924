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
