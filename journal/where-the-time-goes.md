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
