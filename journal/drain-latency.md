# Acknowledgements during a drain

**Problem.** No storm held the limit of 20 ms for the acknowledgement p99. [storm-regression.md](storm-regression.md) left two kinds of long collector pause, and the
deletion of `TimeSlices` ([site-pacing.md](site-pacing.md)) was suspected again. No run below had a violation.

## One site, one core a node

`bench storm --workload warehouse --sites 1 --cut-sites 1 --backlog 400000` with 40,000 or 80,000 records, on 8-core virtual machines. Each site node had one core, and the members,
the proxy and the driver shared five. The same run cost the site 21 to 36 CPU-seconds, depending on its host.

**Roofline.** An acknowledgement needs one sync and a round trip, about 0.3 ms. The same nodes have a p99 of 5 to 17 ms in the seconds before the link returns, and the drain then uses about 80% of their cores.

**Profile.** Milliseconds at the accepting node during the heal, from its stage metrics, in the first two runs on each machine:

| | Mean | Slowest 1% |
| --- | --- | --- |
| Waiting for the loop | 1.3 to 1.4 | |
| Accepting | 0.4 to 0.5 | 2.5 to 7.0 |
| Own sync, with its two wake-ups | 1.5 to 2.0 | 6.2 to 10.3 |
| The second disk, after that | 1.7 to 2.4 | 3.6 to 12.4 |
| The driver's own lag, p99 | | 5.6 to 7.8 |

### The collector

Each young collection of a drain promoted about 2 MB, or 140 MB in all. That was the batch of frames in flight, which exceeded the survivor space of 1.6 MB, and the change lists, which wait seconds
for their rebase. A pause took 3 to 5 ms, but 12 to 16 ms when the old generation grew, and `HeapLimiter` then collected it in mid-drain.

| Variant | Runs | Pauses at a node, ms in all | Pauses over 8 ms at a node | Full collections at the three nodes, ms |
| --- | --- | --- | --- | --- |
| Before | 1 | 293 to 516 | 9 to 22 | 75, 83 |
| No huge pages | 1 | 435 to 660 | 14 to 19 | 74, 75, 107 |
| Survivor spaces of 4 MB | 1 | 346 to 463 | 3 to 16 | None |
| Change lists reuse their arrays | 1 | 202 to 325 | 9 to 11 | 87 |
| Both; adopted | 13 | 132 to 313 | 0 to 10 | None |

The wrong guess was that huge pages caused the long young pauses. They remain at the nodes without clients, whose queue of changes is longest and so still grows the old generation once.
The young generation has 20 MB in place of 16. Off-heap change lists were not built: a watch may read a list after its rebase, so nothing could free it at a known time.

### The scheduler

A script set these from outside, with both changes above. The variants alternated on two machines.

| Variant | Acknowledgement p99, ms | Decision |
| --- | --- | --- |
| Default | 31, 30, 24, 39 | |
| Slices of 20 ms for the threads at low priority | 28, 27, 19, 29 | Not adopted |
| Slices of 0.4 ms for socket and log threads, as with `TimeSlices` | 19, 35, 21, 31 | Not adopted |
| That, and `SCHED_IDLE` for the threads at low priority | 19 | Not adopted: a busy loop would stop the drain |

The p99 follows the host's speed more than the variant: the three runs with 19 ms cost the site the least CPU time. A gain of a sixth is possible, and these runs cannot show it.

## Seventeen sites on one machine

`bench storm --sites 17 --cut-sites 7 --backlog 400000` on a 32-core machine, one run each, at `d4442af9`. A local cluster gives each node a session, and Linux shares the CPUs equally between
sessions, so a nice value counts only within a node. The guess was that one session for all would let acknowledgements pass other nodes' compilers.

| Variant | Waiting for the host, CPU s | Heal, s | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- | --- |
| Release 0.1.0 | 355 | 16.4 | 7.2 | 40 |
| Default | 258 | 19.0 | 8.8 | 46 |
| One session | 229 | 21.0 | 21.8 | 146 |
| That, with short slices | 9 | 14.0 | 7.2 | 113 |
| Both, and `SCHED_IDLE` | 152 | 20.6 | 23.4 | 346 |
| One session, short and long slices, and the members' workers at nice 10 | 54 | 17.6 | 6.1 | 58 |

No variant was better than the default, so none was kept. They may not be worse: see the stalls below. The CPUs are about 80% busy, and the threads of connected sites wait for one about as long as they run.

**Roofline.** The heal costs about 410 CPU-seconds, or 13 s of all 32 cores, where the uplinks need 4.6 s. So this storm is limited by the machine, and 56 nodes wait for its CPUs throughout.

| CPU-seconds in the first two runs | Release 0.1.0 | `d4442af9` |
| --- | --- | --- |
| Cut sites | 163 | 170 |
| Of that: main loops, optimizing compilers, applying frames | 83, 37, 18 | 75, 43, 21 |
| Connected sites, whose load lasts as long as the heal | 81 | 101 |
| Members | 69 | 142 |
| Of that: workers, preparers, sorting for flushes, the write log | 15, none, 6, none | 31, 24, 13, 5 |

What is left of the heal time's regression is the members'. On machines of their own, their CPU time does not delay a site.

**Stalls that are not explained.** Three later runs of `0c94d0b9` on a quieter host had an acknowledgement p99 of 65, 204 and 109 ms, against 37, 29 and 25 ms with 0.1.0, although their p50 was 6 to 7 ms
([measurements.md](measurements.md#sites-at-0c94d0b9)). Three separate warehouse clusters that drained side by side on that machine all had 311 to 365 ms, which no run on the 8-core machines came near.
That suggests the shared disk, as in [site-pacing.md](site-pacing.md#the-storm-of-17-sites-a-miss-and-a-regression), where deleting the views' files stalled every sync. These runs did not time the disk, so it is not shown.
The next run should time a bare synced write, with and without `replay.checkpoint_writes` above the backlog.

## Steady load

`bench steady --sites 3 --rate 300 --parts peak` on one 8-core machine, three alternating runs, at `d4442af9`:

| | Release 0.1.0 | `d4442af9` | With short slices |
| --- | --- | --- | --- |
| Acknowledgement p50, ms | 5.3, 3.0, 3.5 | 8.4, 3.8, 5.5 | 6.7, 3.8, 22 |
| Acknowledgement p99, ms | 22, 16, 15 | 38, 17, 25 | 34, 21, 101 |
| The driver's own lag, p99, ms | 2.2, 1.9, 1.8 | 10.8, 3.7, 8.9 | 9.9, 7.4, 18 |
| Idle CPU time, % | 20, 29, 25 | 12, 21, 16 | 13, 25, 3 |
| Sites, CPU s | 43, 39, 41 | 45, 41, 43 | 44, 39, 48 |
| Members, CPU s | 36, 32, 33 | 44, 38, 40 | 45, 37, 49 |

Short slices do not restore the latency on the test machine, and the sites cost no more: a profile of the busiest node's loop has 12,801 samples against 12,444, and the same shape. The machine has less idle time, for two reasons:

- The members use a fifth more. Their main loops doubled, since progress is reported every 5 ms in place of 20, and the write log adds a wake-up for each command. Each is about 1.5% of the
  machine, and a fixed cost that a fleet's larger commands amortize, so neither was changed. The rest is the workers, and compilation that has not ended after 20 s.
- The driver uses a fifth more, since its sessions now run the Java client's outbox. Its lag counts as latency.

On 32 cores the p50 is 1.7 to 2.0 ms against 1.6 to 1.8. The p99 is 5.0 to 6.1 ms against 3.4 to 3.8, and that part of the regression is not explained. Short slices were not tried there.
