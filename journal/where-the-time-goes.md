# Where the storm's time goes

## Question

At full size, how far is the heal from what the hardware allows, and do the members compute, send or wait? One machine cannot say, since its five members share their cores and one disk.

The machines and the store are those of [storm-runs.md](storm-runs.md#method). Each machine samples `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and each thread's `schedstat` once a second.
The benchmark reports when each site reaches each phase. The sites are stand-ins on one driver, so "machines" below are the five members, and the phases are those of the 120 sites.

## The limit

Measured on the members' machines, with nothing else running:

| Resource | One machine has | The storm needs at each member | Seconds |
| --- | --- | --- | --- |
| Uplink of a site | 2.5 MB/s | 400,000 writes of 37 bytes down | 6 |
| Random reads of the disk | 68,000 to 98,000 a second, at a depth of 64 | A fifth of 19,700,000 cold keys, if each takes one read | 40 to 58 |
| Sequential writes | 780 to 1,300 MB/s | 48,000,000 writes of 135 bytes | 5 to 8 |
| Network | 611 MB/s to four others, for 1.5 cores | At the leader, 48,000,000 writes of 24 bytes to seven nodes | 13 |
| Processors | 8 cores, less about one for the kernel and the tunnel | See below | 34 |

The processors' figure counts only the work that no design here avoids, at today's measured cost. One member executes each write (13.5 µs, so 2.7 at each), and every member orders it (0.6) and sorts and stores its effects (1.5).
That is 4.8 µs, or 230 s of CPU time. With the live writes at that cost too, the seven cores need 34 s. Keys that share a block share a read, so the disk's figure is a limit only for a design that reads keys one by one.

**The limit is thus about 34 s, and 40 to 58 s with one read for each cold key.** The target of 60 s is within twice of it.

## Before the redesign

At 50ba19ad, with an outage of 90 s. One run, with every answer checked. It healed in **202 s, or 5.9 times the limit**.

| Phase, in seconds from the reconnection | Half of the sites | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First verdict | 1.4 | 1.7 | 2.0 | 0.3 |
| Half of the verdicts | 103.0 | 103.2 | 104.5 | 1.3 |
| Healed | 202.0 | 202.2 | 202.2 | 0.1 |

A live verdict took 121 ms, and the slowest 1% took 923 ms or more. Before the storm they took 81 and 116 ms. The uplink's round trip is 50 ms of each.

| Share of the cores' time, up to the 90% | hq-1 | hq-2 | hq-3 | hq-4 | hq-5 |
| --- | --- | --- | --- | --- | --- |
| Computing | 39% | 45% | 50% | 44% | 43% |
| In the kernel: sending, receiving, and issuing disk requests | 13% | 19% | 14% | 19% | 15% |
| Idle, with a thread waiting for the disk | 21% | 4% | 7% | 4% | 5% |
| Idle otherwise | 19% | 26% | 24% | 27% | 29% |
| Taken by the host | 8% | 6% | 5% | 6% | 7% |
| Sent, in MB/s | 3 | 50 | 34 | 100 | 31 |
| Disk reads a second, and the time of one | 22,000; 2.3 ms | 27,000; 0.8 ms | 28,000; 1.0 ms | 28,000; 0.8 ms | 26,000; 0.9 ms |

**What they waited for.** The leader's admission budget, which holds backlog back to keep a round short. A run without live writes and with a budget for 400 ms drained 487,000 writes/s in place of 237,000.
Its members still idled for 17 to 36% of the time, while the host took 49% of the driver's.

**Why the last were last.** There is no long tail among the sites, since admission shares the group evenly. Among the members, hq-1 had a slow disk and fell behind. It and hq-3, the first leader, ran out of heap and restarted.
Both had spilled hints to disk, and the other three had not.

**What follows.** The members both waited and had too much to do. At 8.5 µs for a backlog write and 56 for a live one, fully busy members need 87 s. So the coordination and both costs must change, and the disk must get fewer reads.

## The steps between

Each row is one run with 14,000,000 writes, whose answers were not checked. The hosts' noise is as large as most steps, so only rows of one set of machines compare, and those only roughly.

| Machines | New in the build | Heal, s | Live p99, ms | Taken by the hosts |
| --- | --- | --- | --- | --- |
| First | Nothing (checked) | 51 | 659 | 3 to 13% |
| Second | Short scheduler slices, [cheaper live writes](live-write-cost.md) | 64 | 424 | 8 to 25% |
| Second | Preparers in the idle class, and a budget of at least 6 MB | 35 | 609 | 3 to 14% |
| Second | [An own table writer, and blocks of 384 KiB](backlog-cost.md) | 32 | 606 | 3 to 19% |
| Third | [Sites move before they close their links](site-placement.md), without those blocks | 34 | 281 | 2 to 32% |
| Third | [Backlog speculated before its commit](busy-members.md), without those moves or blocks | 28 | 565 | 2 to 8% |
| Third | Live commands skip a round's wait. The leader lost 41% of its time | 55 | 579 | 0 to 41% |
| Third | Those blocks again, one sort thread, and workers at nice 5 | 26 | 341 | 0 to 7% |
| Third | The same, with eight busy loops on each of two members | 90 | 479 | 26% and 29% at two other members |

Wrong guesses:

- A larger heap for the driver removed its collector's 40%, and then stalled it for 13 s while the host backed the new pages. The stalls of earlier runs were probably that too. Its heap is now touched at the start.
- A busy loop lost 1 to 5% to the host where a member lost 10 to 25%, so much of that may be the host's delay in waking an idle processor. A run with spinners that kept the processors awake proved nothing, because they shared the idle class with the preparers.
- `-XX:MaxTenuringThreshold=0` did not shorten the young pauses.

## After the redesign

With the changes through 1fccc66b. Four runs with every answer checked healed in 93, 95, 95 and 133 s, with a live p99 of 389, 476, 287 and 356 ms. These are other machines than the first table's.
The tables are of the 95 s run that had an outage of 120 s. That is **2.8 times the limit of 34 s**, and the slowest run is 3.9 times.

| Phase, in seconds from the reconnection | Half of the sites | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First verdict | 2.6 | 3.4 | 3.7 | 0.3 |
| Half of the verdicts | 49.2 | 51.2 | 53.4 | 2.2 |
| Healed | 92.2 | 94.8 | 95.0 | 0.2 |

A live verdict took 123 ms, and the slowest 1% took 476 ms or more. Before the storm they took 89 and 200 ms.

| Share of the cores' time, up to the 90% | hq-1 | hq-2, the leader | hq-3 | hq-4 | hq-5 |
| --- | --- | --- | --- | --- | --- |
| Computing | 48% | 54% | 62% | 54% | 59% |
| In the kernel: sending, receiving, and issuing disk requests | 13% | 17% | 18% | 15% | 20% |
| Idle, with a thread waiting for the disk | 4% | 5% | 5% | 7% | 8% |
| Idle otherwise | 19% | 22% | 15% | 17% | 13% |
| Taken by the host | 15% | 1% | 1% | 7% | 1% |
| Sent, in MB/s | 14 | 127 | 55 | 40 | 97 |
| Disk reads a second, and the time of one | 15,000; 1.2 ms | 22,000; 1.3 ms | 36,000; 1.0 ms | 25,000; 1.4 ms | 45,000; 1.1 ms |

**What they waited for.** In the 93 s run, the leader's budget was full for 47% of the time, against 83% at e2e4dc05. The executors waited for the speculation of a live command for 14 to 21% of their time, and for backlog for 2%.
The preparers were runnable for 4 cores and got 1.3 to 1.7, so the members lack processors in bursts and idle between them.

**Why the last were last.** The last sites were those of hq-5, which had the most feeds and the busiest disk. They ended 2 s after the others. In the 133 s run the host took 33% of one member and 17% of another.

**What stands in the way.**

- CPU time. A verdict costs 8 to 10 µs, so 555,000 a second take 5 cores, and the kernel and the tunnel one more. Sixty seconds need 840,000 a second, or 7.5 cores before the tunnel. Removing all idle time would give about 75 s.
- The live load takes about 2 of those cores, at 45 to 55 µs a write, and its profile is flat.
- The disk. The busiest member reads 45,000 blocks a second, and its disk is busy for 79% of the time. At 60 s it would need 71,000, which is the device's limit.
- A member that loses a quarter of its time to its host falls behind, and its share of the preparation goes to the other four.
- The p99. An idle group needs 80 ms, of which 50 are the uplink, so the storm may add 70. Its p50 already adds 45.

The next steps are fewer reads (a site's heads in one sequential pass), procedures compiled to bytecode, and a lagging member that catches up from the others' bytes.

## After the order of backlogs

At 00b9a9a4, with [backlogs in their order of arrival](storm-order.md) and [a cheaper executor](member-cpu.md). One run with every answer checked, and an outage of 120 s. It healed in **70.4 s, or 2.1 times the limit**.
These five machines were chosen from a hundred because their hosts took least, so part of the gain from 95 s is the machines'. An earlier form of these changes took 111 s where the hosts took 30% of two members.

A second checked run, at b6fb96c3, took 83 s with a p99 of 297 ms. Its hosts took 3 to 17%, and one member fell behind on a slow disk and served almost no sites. A third, of the same build, took 91.5 s with a p99 of 386 ms, while its host took 51% of one member. Neither had a violation.

In the first run, two of the members had stores that an earlier build had loaded, with [another split of the same records into rows](fleet-warehouse.md#stores-of-two-builds). That was noticed only later. No member restarted in this run.

| Phase, in seconds from the reconnection | Half of the sites | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First verdict | 1.6 | 2.1 | 2.4 | 0.3 |
| Half of the verdicts | 41.1 | 60.6 | 66.1 | 5.5 |
| Healed | 56.3 | 67.4 | 70.4 | 3.0 |

A live verdict took 123 ms, and the slowest 1% took 237 ms or more. Before the storm they took 83 and 140 ms.

| Share of the cores' time, up to the 90% | hq-1 | hq-2 | hq-3 | hq-4, the leader for most of it | hq-5 |
| --- | --- | --- | --- | --- | --- |
| Computing | 61% | 60% | 64% | 61% | 59% |
| In the kernel: sending, receiving, and issuing disk requests | 19% | 13% | 19% | 18% | 18% |
| Idle, with a thread waiting for the disk | 4% | 2% | 5% | 2% | 3% |
| Idle otherwise | 16% | 23% | 13% | 16% | 17% |
| Taken by the host | 1% | 1% | 0% | 3% | 3% |
| Sent, in MB/s | 86 | 26 | 105 | 152 | 60 |
| Disk reads a second, and the time of one | 28,000; 1.0 ms | 8,000; 1.0 ms | 36,000; 1.0 ms | 13,000; 1.0 ms | 19,000; 1.0 ms |

**What they waited for.** The leader's budget was full for 55% of the time. The executors waited for the speculation of a live command for 4 to 12% of theirs. The preparers were runnable for 2 to 5 cores, and got 0.9 to 1.9.

**Why the last were last.** They were served last, by design. The first seven seconds averaged only 430,000 verdicts a second, and the last three 170,000, against 780,000 between them. Those two ramps cost about 5 s.

**What stands in the way.**

- CPU time. A verdict costs 7.1 to 7.6 µs, and the members are 73 to 83% busy. With no idle time they would need about 56 s, but then a live verdict would wait for a processor.
- The profile is flat: execution 14%, compression 12%, system calls 12%. Procedures compiled to bytecode saved 1%.
- The disk is no longer in the way. The busiest member reads 36,000 blocks a second.
- The p99. It is 140 ms without a storm on these machines, so the storm may add 10.

The next steps are live writes that only one member executes and encodes, and the two ramps. [fleet-warehouse.md](fleet-warehouse.md) has what real site nodes add.

## Release 0.8.0

Run 4 of [storm-0.8.md](storm-0.8.md#three-pairs), with every answer checked and an outage of 120 s. It healed in **102 s, or 3.0 times the limit**. Release 0.7.0 took 87.5, 89.5 and 92.2 s on the same machines.
The limit counts one read of each cold key. This release makes two, since a second member confirms each record. Without a block cache, the disks alone would then need 80 to 116 s.

| Phase, in seconds from the reconnection | Half of the sites | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First verdict | 1.7 | 2.1 | 2.5 | 0.4 |
| Half of the verdicts | 48.9 | 86.2 | 92.1 | 5.9 |
| Healed | 58.4 | 98.0 | 102.2 | 4.2 |

A live verdict took 130 ms, and the slowest 1% took 395 ms or more. Before the storm they took 78 and 97 ms.

| Share of the cores' time, up to the 90% | hq-1 | hq-2 | hq-3, the leader | hq-4 | hq-5 |
| --- | --- | --- | --- | --- | --- |
| Computing | 60% | 61% | 60% | 61% | 53% |
| In the kernel: sending, receiving, and issuing disk requests | 20% | 20% | 20% | 19% | 15% |
| Idle, with a thread waiting for the disk | 6% | 7% | 7% | 7% | 5% |
| Idle otherwise | 14% | 12% | 13% | 12% | 19% |
| Taken by the host | 0% | 1% | 1% | 1% | 8% |
| Sent, in MB/s | 68 | 62 | 121 | 53 | 7 |
| Disk reads a second, and the time of one | 39,000; 1.1 ms | 34,000; 1.4 ms | 31,000; 1.4 ms | 29,000; 1.6 ms | 16,000; 1.5 ms |

**What they waited for.** The leader had no prepared block for 84% of the time, and its budget was full for 11%. At four members, all five preparers were busy for 81 to 93% of the time, and a block took 77 to 85 ms, of which about 24 were CPU time.

**Why the last were last.** They were served last, by design. The first three seconds averaged 246,000 verdicts a second and the last five 195,000, which costs about 5 s. hq-5 was slow, and prepared a seventh as much as the others.

**What stands in the way.**

- The second read. Verifying hints takes 0.4 to 0.9 µs a verdict, and verifying supplied values 0.2 to 0.3. A verdict costs 10.3 to 10.7 µs at the four faster members, against 8.1 to 9.6 with 0.7.0.
- The block cache. It holds the heads of about 18 of the benchmark's sites, and a member prepares or verifies nearly that many. Two more preparers cut the rate by 30%. **A real site has eight times the pallets, and would get few hits**, so its storm would be nearer to that rate, or below it.
- Chains of blocks keep few sites active, but 43% of the blocks then have a stale component, and every member decodes them. Restoring only the needed rows would save about 1%.
- The live load still takes 51 to 64 µs a write without a storm. Live writes that one member executes and encodes were not built, and neither ramp was shortened.
- The p99 is 298 ms above that before the storm, where the target is 70. A typical second has 195 ms, and about ten seconds had 400 to 1,080 ms. Their cause was not traced.

The next step is to confirm a site's stored heads once, by a digest of their range at two members, in place of each key. That would remove the second read, the wait and the chains. It was not built.

## Release 0.8.0, with the second execution

Run 5 of [that series](storm-0.8.md#with-the-second-execution), at 707c383b, with every answer checked. It healed in **101 s, or 3.0 times the limit**. Release 0.7.0 took 57 to 66 s on the same machines.

| Phase, in seconds from the reconnection | Half of the sites | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First verdict | 1.7 | 2.5 | 3.0 | 0.5 |
| Half of the verdicts | 56.7 | 88.3 | 96.4 | 8.1 |
| Healed | 70.0 | 97.8 | 101.0 | 3.2 |

A live verdict took 124 ms, and the slowest 1% took 259 ms or more. Before the storm they took 75 and 100 ms.

| Share of the cores' time, in 96 s of the storm | hq-1 | hq-2 | hq-3 | hq-4 | hq-5, the leader |
| --- | --- | --- | --- | --- | --- |
| Computing | 63% | 59% | 59% | 51% | 61% |
| In the kernel: sending, receiving, and issuing disk requests | 19% | 18% | 18% | 15% | 18% |
| Idle, with a thread waiting for the disk | 5% | 9% | 7% | 4% | 6% |
| Idle otherwise | 10% | 11% | 14% | 17% | 12% |
| Taken by the host | 0% | 0% | 0% | 10% | 1% |
| Sent, in MB/s | 64 | 65 | 76 | 16 | 128 |

The leader had no confirmed block for 96% of the time. The last sites were served last, by design.

**What stands in the way.** The members are as busy as with 0.7.0, and do more. Verification takes 1.3 to 2.0 µs of each verdict. The live load takes about two cores at any rate, so a lower rate also raises its share.
In one member's profile, verifying hints was 13% of the samples: 7 for executing and encoding, and 4 for reading. No single function stood out. The range digests above would remove only the reads.
