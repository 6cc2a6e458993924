# The order and pace of a storm's work

## Problem

On five 8-core machines, 48,000,000 warehouse writes healed in about 95 s with a live p99 of 287 to 476 ms. With the leader killed they took 143 s. Spread over 60 s, the worst site took 99 s.

## Method

The hosts take 0 to 70% of a machine, and that changes by the second. Two runs of one build differ by more than most changes gain.
So an experimental build switched four variants on and off every 4 s of the wall clock, in an orthogonal design. One storm then gives each variant about 14 intervals on and 14 off, on the same machines.
The standard error of a rate is still about 10%, and a queue carries over into the next interval. None of these runs checked its answers.

## Variants within one storm

Each cell is off, then on. The p99 is the mean of the seconds' p99, each counted up to 400 ms.

| Variant | Run | Verdicts/s, thousands | Live p50, ms | Live p99, ms | Decision |
| --- | --- | --- | --- | --- | --- |
| Two backlog commands precede a round's live ones | 1 | 379, 444 | 122, 136 | 227, 258 | Kept |
| | 2 | 440, 523 | 129, 148 | 243, 244 | |
| Four preparers in place of eight | 1 | 398, 424 | 135, 122 | 265, 217 | Kept, by the member's delay |
| Five | 2 | 483, 478 | 152, 126 | 276, 214 | |
| The executor loop has a processor of its own, apart from the preparers | 1 | 375, 448 | 125, 133 | 235, 250 | Not kept |
| | 2 | 470, 492 | 144, 131 | 246, 241 | |
| The message loops at nice -15 | 1 | 410, 410 | 131, 126 | 241, 243 | No gain |
| A budget of at least 7 MB | 2 | 472, 488 | 131, 145 | 248, 239 | No clear gain |

**Backlog first.** Members speculate backlog before its commit, but live commands only after it. With the live commands first, the executor loop idled for their 3 ms while finished backlog stood behind them.
In run 2 that wait fell from 25% of its time to 18%.

**Fewer preparers.** I had assumed that threads of the idle class cost the ordered commands nothing. They do cost, probably through the disk's queue, the shared cores and the kernel's placement of waking threads.
A fixed five was wrong too: in a later storm the leader had no prepared block for 60 to 99% of most seconds. So a member now runs eight at an execution delay of up to 10 ms, and three from 35 ms.

**A reserved processor** cut the executor loop's wait for a CPU from 15% to 9% of its time. The rate's gain is within the noise, and the member would have to override an operator's affinity and avoid the other members of a shared machine.

## Backlogs in their order of arrival

With equal shares, every site of a spread storm ended with the last one.

| Option | Outcome |
| --- | --- |
| Order the leader's queue | Not built. The leader has only what the members have prepared, and blocks that it holds back grow stale |
| The shortest remaining backlog first | Not built. It needs no state, but an early site with a slightly longer backlog would end last |
| The least laxity first | Not built. For simultaneous arrivals it is equal sharing again |
| **Each member prepares in order of arrival, and only while few of its blocks are queued at the leader** | Chosen |

A new or short backlog goes first, and so does one that has waited for 5 s. Next is one with a tenth of its member's remaining writes, which would otherwise end alone. The leader remembers each arrival, so a moved upload keeps its position.

**The worst site of the spread storm took 52.6 s in place of 99**, in one run each. The target is 20 s. At 560,000 writes/s the last site cannot end within 26 s, and one site's blocks pass in sequence at 10,000 to 20,000 writes/s.
A member read 14,000 blocks a second from its disk in place of 25,000, since fewer sites share its block cache.

What was wrong at first:

- The leader's count of queued uploads is 10 ms old. In the simulator, all 24 links of a member were prepared within that time. A member now adds the blocks that it has released since.
- A backlog's last block can be in the backlog lane. An idle site then counted as a backlog for good, which was harmless while all sites ended together. Now the balancer saw 115 backlogs when 19 were left, and moved those to one member. That cost 18 s.
- A waiting site's own progress predicts a drain of 1,000 s. Its estimate is now at most that of the whole fleet.

## The live p99

- **The first seconds of a storm had a p99 of 1 to 2.4 s.** The leader moves its live sites just then, and a new upload's first credit needs a read. That read queued behind the merges of 120 returning sites, which now have their own threads. Those seconds then had 360 to 570 ms.
- **A saturated feed loop gave 8 s with a p99 of 1 to 3 s.** Demotions had left two members with nearly all feeds. A late loop makes each link look saturated, and the merges for those links took another 1.5 cores.
  Those merges are now bounded, a late loop sends one frame for its queued epochs, and a recovered member gets sites back after 5 s of a storm.

## With real sites

In a run of 905 processes, with a spread of 60 s and the leader killed, half of the sites took over 92 s. The members always had blocks to prepare, so the sites did not limit the group.
Its build had the order of arrival and a fixed five preparers, but not the changes to the feed. Hosts took 15 to 50% of two members.

- **The budget was the limit for 60 to 90% of the time, often at 0.7 to 2 MB.** Starved members had execution delays of 35 to 75 ms without any backlog, so no budget met the target. The second fastest member's delay was mostly 5 to 20 ms.
  Intervals with a budget near 1 MB gave 76,000 to 207,000 verdicts/s, and those above 8 MB up to 670,000. A storm's budget is now at least 8 MiB, or a quarter of a second's work, while that member's delay is under half of the target.
  That trades the latency of a starved member's sites for heal time. The floor of 7 MB in run 2 above raised the p50 by 14 ms, and not the p99.
- **The slowest machine led three times.** Its commit and release took 40 ms in place of 16. A deposed leader now stands for election half a second after the others, for two minutes.
- **Each new leader forgot the backlogs' arrivals**, so a site that then moved went last. Members now report the ages to a new leader.

These three were not measured by themselves.

## Lagging and restarted members

| Change | Before | After |
| --- | --- | --- |
| The others resend their hints to a restarted member, and a hint names its position in the log | Every block lacked its hint for 45 s, although the member was down for 6. It evicted new hints as outdated, since its own log ended far before their blocks | It lacked about 140 hints, and served sites again 19 s after the kill |
| Supplied values stay encoded while a member lags | Beyond a lag of 3 s it used 87 supplied records a second, in place of 33,000 | |
| A storm stops waiting for its first slow follower after 0.3 s, in place of 3 s, and one of the other four may still lag | The slowest member held the backlog back for 10% of a storm | 5%, in another storm |

A slow leader resigns after 2.5 s. A follower whose flush lagged for a tick made that tick count in the leader's favour, and with the new rounds a directed test's leader stayed. Such a follower now counts as faster, if half of the faster ones are measured.

With the leader killed, the storm healed in 85 s, in one run. The kill itself cost about 2 s. The hosts were better than in the run of 143 s, so those two do not compare.

## Result, and what stands in the way

With the changes to the feed and the preparers, 48,000,000 standard writes healed in 53.6 s with a live p99 of 351 ms, and every answer was checked. Before, they took 66.6 s and 539 ms.
That is one run each, on other machines, and the later build also had a cheaper executor loop.

- **The p99 of 150 ms.** Even seconds of 60,000 to 300,000 verdicts have a p99 of 110 to 200 ms on these hosts, and full ones 180 to 290. A young collection adds 15 ms twice a second at each member, and an audit 30 ms every 5 s.
- **The budget's upper bound.** The standard storm ran at 16 MiB for most of its time. A higher bound was not tried, since the live p50 was already 130 to 150 ms.
- **The feed loop.** One thread encodes, compresses and sends all frames of a member, and 41% of its time is encoding. With two members demoted it is 60% busy, and waits for a processor for another 25%.
- **The end of a storm.** The last 6 s of that run had under half of the rate, while one member's disk stalled and the last backlogs ran in sequence.
