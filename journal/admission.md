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

## The thresholds

Each upload has a credit window, counted in uncompressed bytes beyond what has been executed. Unused credit takes nothing
from other sites, and a member's memory is bounded by the sum of the windows.

| Lane | A link is in it when | Window | Served |
| --- | --- | --- | --- |
| Live | It reports at most `admission.live_max_unsent_writes` and its queue is short | 256 KiB, standing | First, in rounds of up to 8 commands with no site in common |
| Backlog | Otherwise | An equal share of 96 MiB, from 256 KiB to 2 MiB | By weighted fair queuing, within the pipeline budget |
| Costly | Its recent blocks were interrupted, or took far more steps than their bytes pay for | As in its previous lane | One command in flight for all such links, by fair queuing of steps |

The members choose which backlogs they [prepare first](storm-order.md#backlogs-in-their-order-of-arrival). At the leader, backlogs get equal shares, except that one above the mean length gets more in proportion, up to four shares.

The leader moves backlog uploads between members, so that each has a number in proportion to the pace of its preparers (`admission.UploadBalancer`). Those run at low priority, so their pace shows the capacity that a member has left.

The leader sends every block to four followers and three witnesses. So in a *storm*, of at least 10 backlogs with 2,000,000 writes together, it moves its own feeds and live uploads to the followers and halves its share of the backlog uploads, if three followers keep up.

A live write waits behind the backlog in flight, so a budget bounds the backlog bytes that are proposed and not yet executed by all members but one, which may lag by as much again. It adapts between 0.5 and 16 MiB, so that backlog adds
`admission.target_latency_millis` to the latency at the second slowest member. The base latency is measured every 2 s with no backlog in flight, so slow links and disks do not shrink the budget.
As the base rises from half of the target to all of it, the added delay falls by half. It rises while commands wait at the pacing member for less than three quarters of the target, since the rest of the latency is then not a queue of backlog.
The budget is also at most the backlog executed in the last second, or one command, so a group that has just started on a busy machine is not sent seconds of work.
Backlog always gets a fifth of the bytes in flight. A higher target drains faster, and delays live verdicts by about as much.

A member that is silent for 1 s no longer holds backlog back. Nor does one that is more than 500 ms behind, if three others remain. Backlog also waits while the leader's flushing or [compaction](../docs/internals/storage.md#compaction) lags, and for up to 5 s while a follower's flushing does.

The three fastest members set the pace. A member whose execution delay stays at twice the median, and 10 ms above it, for 2 s of a drain is *demoted* until it has kept up for 2 s (`admission.SlowMembers`).
With or without a drain, so is a member whose delay stays 70 ms above twice the median for 0.4 s, or whose execution stays 500 ms behind the leader for 2 s.

- Its feeds and live uploads [move](../docs/internals/commit-group.md#where-sites-connect) to the other members.
- Its share of the backlog uploads is halved.
- Its delay no longer shrinks the budget. It may lag by what it executes in 0.2 s, so that it still finds its hints.
- If its delay then stays above 150 ms, or its flushing lags, for 3 s, the backlog stops waiting for it, as long as three others remain. For the first such follower in a storm, 0.3 s of that delay suffice. It still syncs the log and votes, but becomes [lagging](../docs/internals/consensus.md#slow-members), and executes the backlog afterwards. A leader in that state resigns.

`commit_demoted_members` counts these at the leader. A leader on a slow machine also replicates slowly, so in a storm it resigns once its delay has been three times the median, and 10 ms more, for 2.5 s.

Each credit also names an interval of up to 40 ms between a site's live blocks. It aims at 15,000 blocks a second from all sites together, or 9,000 and at least 15 ms while a backlog drains.
