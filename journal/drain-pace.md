# The pace of a drain, and the latency of live writes

## Problem

On five 8-core machines, a storm of 48,000,000 writes had a live verdict p99 of 1,693 ms against a limit of 150. While hosts took half of two members' processors, the other three idled three cores each.
In one run two members were lagging, and the third fell 2,500,000 CSNs behind while it still fed sites, whose verdicts took 55 s.

## Where the latency came from

Timers in a patched build, on one machine, in a drain. Milliseconds, p50 and p99, of one 5 s window at one member:

| Stage | Before | Change |
| --- | --- | --- |
| The site's next block | Up to 36 with 180 sites, by calculation. One draining site was enough for that, which explains a p99 of 114 ms with no storm | Up to 20 |
| The leader's next round | An interval of 6, 20 | Seven rounds in flight in place of five |
| Raft and witnesses | 18, 98; 6, 25 without a drain | |
| A worker, and speculation | 2, 34 and 6, 43 | [Supplied values](supplied-values.md) |
| Earlier backlog commands | 8, 51 | |
| The epoch | Up to 10, by its setting | It ends after a round's live commands |
| The feed's loop | 1, 13 | |

The p99 of seconds had other causes:

- **A follower's flush.** Admission watched only the leader's, so a slower follower filled its cache and stopped executing, live writes included. One run below had 20 stalls a member, and seconds with a p99 of 2.4 s. Followers now report a lagging flush.
- **A third slow member.** Health compares with the majority, so the third fastest never lags. Admission nevertheless ignored "one member that is far behind". It now does so only if three others remain, and the leader moves such a member's sites.
- **Large live blocks.** After any delay a live block exceeded `pipeline.prepared_block_bytes`, and waited for a preparer at low priority, unseen by the budget. This was found by reading.
- **The base latency.** It is measured during the drain, whose contention raised it from 9 to 38 ms in one run, and the budget added its 20 ms to that. The allowance now halves as the base rises.

## Options for slow members

| Option | Outcome |
| --- | --- |
| Always pace by the median | Not built. Two members would lag with two fifths of the sites |
| Demote by the lag that the leader sees | A saturated network then moved feeds, and a distant member would look slow. A member's own execution delay decides |
| A demoted member may lag by 0.2 s of the group's rate | It fell seconds behind, since its own rate is lower. The limit uses its own |
| Demote, and keep it within that limit | The p99 fell, but not the heal time: a member that cannot even validate and store at the others' pace still limits it |
| Then stop waiting for it | Chosen. One member could already be left behind. Now two can |
| Let it catch up from an incremental checkpoint | Not built, and the next step. It now executes the backlog without hints |

On five machines, two members then left the group of ready ones, and all their uploads gathered at the next member while two others prepared nothing. The balancer never moved a node that was not at its last target, which it took for one that cannot reach it. It now forgets a target once the node has arrived.

## Measurements

`bench commit --workload warehouse --direct-reads --live-rate 750 --writes 4000000 --outage 10s`, with 6, 6, 6, 2 and 2 cores for the members, on an otherwise idle 32-core virtual machine. The runs alternated, and the host delayed the first pair most. None had a violation.

| | Backlog verdicts/s | Live p50, ms | Live p99, ms | Flush stalls |
| --- | --- | --- | --- | --- |
| Before | 80,000, 110,000, 114,000 | 124, 120, 121 | 1,588, 311, 312 | 21, 0, 0 |
| All changes above but the last option | 82,000, 116,000, 101,000 | 104, 109, 108 | 229, 232, 247 | 0, 0, 0 |

The changes were not measured one by one. A budget that aims at a mean of 35 ms in place of a minimum was tried once on a busy machine: 93,000 verdicts/s with a p99 of 160 ms, against 106,000 and 183. The halved allowance has about the same target.

Leaving members behind ran with 4, 4, 4, 1 and 1 cores, `--live-rate 300`, and one shared disk on a busy machine. **These single runs show no gain:**

| | Backlog verdicts/s | Live p99, ms |
| --- | --- | --- |
| Always waiting | 87,000 | 177 |
| Leaving members behind | 80,000 | 161 |
| That, with a lagging flush counted as slow | 70,000 | 273 |

At first the slow members paused the backlog by their flushes, looked fast during each pause, and were promoted again. A trace of the last variant shows both left behind after 6 and 12 s. The fast members' flushes then paused the backlog, with their small caches and the shared disk.
The option is kept for separate machines, where the fast members idled. It has not been measured there by itself.

**The limit of 150 ms is missed.** A slow leader still sets the pace, since it completes each proposal by executing it.
