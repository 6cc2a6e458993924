# Admission control

## Problem

After an outage 120 sites offer 48 million writes at once. The log is first in, first out, so whatever the leader proposes stands
ahead of every later live write. Admission has to keep the log short without leaving any stage idle.

## Options

| Option | Outcome |
| --- | --- |
| No control: propose on arrival | Built, as `admission.enabled=false`. See the figures below |
| One pool of credit, handed to sites and returned when used | Argued, not built. Credit held by a paused or cut site is lost until its link times out, and the pool must cover the WAN round trip, which makes the log that long |
| A window per link, with a queue per link at the leader | Chosen. Windows cover the WAN, and a separate, small budget covers the log. Unused credit costs nothing. The price is leader memory: the sum of the windows, held compressed |
| A fixed budget | Argued. The right size differs more than tenfold between the warm and the cold workload, so the budget follows the measured time from proposal to execution |

The lane is a property of each queued block and not of the link. Otherwise a site's last backlog block, which reports nothing unsent,
would take its whole queue into the live lane.

## Figures

`bench commit --workload standard --writes 3000000`, 16 backlog sites and 2 live ones, five members on 16 CPUs. The machine had a load
average of 70-90 from other work, so throughput is noise; the latency gap is not.

| Run, in order | Verdicts/s | Live p50 | Live p99 |
| --- | --- | --- | --- |
| On | 103,000 | 83 ms | 667 ms |
| Off | 111,000 | 12,501 ms | 25,182 ms |
| On | 195,000 | 68 ms | 623 ms |

The best p99 seen was 246 ms, with the members short of CPU and a load average of 19. The target of 100 ms has not been shown.

## What was wrong at first

- **The budget saw only the leader.** Raft needs followers to store a command, not to execute it, and followers serve four fifths of the
  feeds. In `AdmissionTest`, two slow followers ended 6,632 of 8,000 writes behind. Followers now report their CSN, and backlog waits
  while two of them lag; the gap is then below 2,000. One lagging member is tolerated, so that a sick machine does not slow the storm.
  Its gain on real processes was not measured by itself.
- **Followers reported only after executing something.** When a storm began after an idle period their reports were stale, and the
  leader ignored them as silent. The test failed just as it did without the reports. They now report every 250 ms as well.

## Shares and rounds

Equal shares let the longest backlog finish alone, and one site's blocks execute on one core: the last 2 s of an 11.5 s drain ran at 170,000 writes a second.
Deficit round robin with a larger quantum would have put that site's blocks next to each other, where they cannot overlap. Start-time fair queuing interleaves them.
The weight is the backlog over the mean, from 1 to 4, so a short backlog keeps a weight of 1, and a site that overstates its backlog gains a bounded amount.

Backlog used to be proposed whenever a command completed, so most commands had a Raft exchange and a sync of their own. It now leaves with the live lane's rounds.
[commit-pipeline.md](commit-pipeline.md#second-round-the-leader-executes) has the figures, and those of the latency target. With it, `bench commit` shows a live p99 of 77-116 ms.

## Pacing to the slowest member

Since every member validates every write, the leader's progress says little about the others'. [prepared-blocks.md](prepared-blocks.md) describes the rig of these single runs.

| Option | Outcome |
| --- | --- |
| A budget that shrinks whenever a proposal takes over 20 ms | Release 0.1.0. Slow links and live load kept it at its floor. Replaced by the delay above a base, which a round without backlog ahead of it measures |
| That budget at the leader, and a stop while two followers lag | A member that was merely slower fell seconds behind, with a fifth of the sites |
| A stop, and a smaller budget, while any follower is 30 ms behind | 116,000 verdicts/s. One of four followers is nearly always in a collection or descheduled, so the budget stayed near its floor with the machines 25 to 54% idle |
| Backlog stays in the budget until the slowest member has executed it | Chosen: 161,000 at the same latency, on busier hosts. One controller replaces two, and the members' round trip becomes part of the base, so its separate measurement was deleted |
| Backlog stays in the budget until the second slowest member has executed it, and the slowest may lag by as much again | Chosen later. One member's collection no longer stops the other four. It was not measured alone |

## The latency target

`admission.target_latency_millis` with 24,000,000 standard writes from 120 sites, under 40,000 live writes a second. These are single, consecutive runs at a25931fd on one rig. The limit for the p99 is 150 ms.

| Target, ms | Backlog verdicts/s | Live p50, ms | Live p99, ms | Busiest member's idle time |
| --- | --- | --- | --- | --- |
| 60 | 649,000 | 151 | 333 | 18% |
| 5 | 511,000 | 109 | 169 | 32% |
| 20, the default | 555,000 | 121 | 325 | Not read |

Two runs of 48,000,000 with the default gave 598,000 and 569,000, with a p99 of 254 and 245 ms. So no value meets either target. At 60 ms the budget is near its maximum, and the processors are the limit.
At 5 ms, the p50 is the 50 ms round trip, 18 ms of waiting for the site's next block, 11 ms of base latency, and the rounds and frames. The default stayed, as the middle of that trade.
