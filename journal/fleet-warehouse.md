# The whole fleet with warehouse data

## Questions

One machine holds about 17 sites, and its five members share their cores and one disk. So only many machines can answer these:

1. Do the load drivers keep their schedule with the warehouse workload? A tenth of the fleet, with one driver, answers that.
2. How long do 120 of 300 real sites take to heal on the full-size store, with TLS and witnesses, and what do their scanners notice?
3. The same, when they return over a minute, the leader is killed, and some are behind the truncated log.
4. What does each change of the commit group gain on five machines, with stand-in sites? [where-the-time-goes.md](where-the-time-goes.md) has those answers.

## Starting from the loaded store

The drivers could only fill a fleet through the write path, and the checker kept every record. For 237,600,000 records that is ten minutes of loading and about 100 GB of model. The options were a store of a twentieth, which the members' caches would hold, or teaching both the loaded store of `bench commit`.

The second was built. The model computes a loaded record from its key, and stores only what changes. The final audit scans a partition, compares each record with the loaded one, and digests only the differences, with a marker for each missing record. Goods are counted relative to the load in the same way. `ReplicaSummaryTest` shows that a lost, kept, changed or added record is found.

The audit still reads every record: at a site's three nodes, and at one member that the partition's name selects. That takes a driver with 30 sites three minutes. All five members would double it.

## Aborting early

A load process fails before the reconnection if it began a step late, if its own lag exceeds 50 ms at the end of the warm-up, or if a backlog is incomplete. Both of the first two attempts below ended that way, after seconds or at the end of the outage.

## A tenth of the fleet

Thirty sites, 12 of them cut, with the code of 821a82d8 and these drivers. Four sites had a 2-core machine for each node, and the others ran eleven or twelve nodes to an 8-core machine.

| Attempt | Result |
| --- | --- |
| 1 | Aborted: a backlog had 368,065 of 400,000 writes after 120 s. The host took half of one site machine, whose two sites accepted 4,000 writes a second where the others took 12,000 |
| 2 | Aborted: the driver was started 7 s before the schedule, and touching its heap took 20 |
| 3 | The backlogs were complete after 62 s. The driver's lag had a p99 of 14 ms, although its host took 51% of its time. 5,500,950 writes, 320 digests, no violation |

So the drivers keep their schedule. The third attempt also healed badly, in 29 to 69 s:

- The group needed 30 s for 4,800,000 writes. The hosts took 25 to 55% of three members, and admission slowed down to keep live verdicts short.
- Four sites ended 16 to 39 s after their last commit. In the two slowest, one node had replayed 540,000 writes and read 9.5 GB of its store, where its peers had replayed 70,000 and read 2 GB. Stand-in sites cannot show that.

## The whole fleet

Each attempt had 905 nodes, three witnesses, TLS and the store of 237,600,000 records. The sites' first copies took 70 to 115 s, and 12 GB in all.

| Attempt | Storm | Result |
| --- | --- | --- |
| 1 | Spread | Aborted after 70 s. Two of ten drivers lagged by 54 and 93 ms, and the hosts took 52 and 58% of their time |
| 2 | Spread, leader killed | Complete and checked, with 15 drivers on the quietest machines |
| 3 | At once | Aborted after 70 s. Two of 15 drivers, on machines that were not chosen, lagged by 90 and 252 ms |
| 4 | At once | Invalid, because the members' stores differed. It healed in 127 s while site nodes restarted 987 times, and three audits failed |
| 5 | At once | Complete. There was no machine time for another attempt, so its limit on the drivers' lag was 5 s. Their p99 was 13 ms, and 239 at one site |

The early abort saved about two thirds of an attempt's machine time each time. What a host takes changes within minutes, so choosing machines helps only in part.

### Spread, with the leader killed

At ab888e81. Half of the sites healed within 113 s of their reconnection, 90% within 145 s, and the last in 296 s. The stand-ins had needed 53 s for a spread storm without the kill.

- **The group decided only 8,000,000 writes in the first 50 s**, with its members 35 to 60% busy. The hosts took 30 to 50% of two members, which were slow whatever the budget, so the leader cut the budget to one or two blocks. [storm-order.md](storm-order.md) has the floor that followed.
- **The leader changed nine times**, at least three of them before the storm, and the slowest machine was elected three times. A deposed leader now stands for election last.
- **The five slowest sites each waited for one node** on a machine whose host took about half. Its tail shrank by 100 to 1,000 writes a second while its peers had finished. Each of its rebases took one batch of a full queue. [site-heal.md](site-heal.md) has the fix.
- **No site needed a snapshot**, although 30 were meant to. The log's retention was 235 s, for an outage of 190 s and a spread of 60. A flush unit expires only as a whole, and the log reached back a few seconds too far. About 220 s would have done it.

Neither the stand-ins nor one machine had shown the first three.

### At once

At b6fb96c3, with those fixes. The first site healed in 53 s, half in 76, 90% in 102, and the last in **116 s, or 3.4 times the limit of 34 s**. The leader changed once.

| Share of the cores' time, in the first 100 s | Members | Site machines: median, and range |
| --- | --- | --- |
| Computing | 33 to 53% | 43% (29 to 59) |
| In the kernel: sending, receiving, and issuing disk requests | 14 to 21% | 21% (16 to 26) |
| Idle, with a thread waiting for the disk | 2 to 5% | 2% (1 to 5) |
| Idle otherwise | 15 to 22% | 25% (5 to 44) |
| Taken by the host | 0, 3, 12, 19 and 33% | 8% (0 to 48) |

The group decided 400,000 to 700,000 verdicts a second, and its last backlog at about 103 s. So the group is still most of the time. With stand-ins it took 70 s, on hosts that took 3% at most; how much of the difference is the hosts' was not separated.
The last two sites waited up to 10 s more for one node each, on the same machine. Those nodes' CSNs stood still for 40 s before their backlogs had a turn, for a reason that [was not found](site-stalls.md#the-csns-that-stood-still).

A cut site's node replayed a median of 350,000 writes, almost its whole tail, which is the next thing to cut at the sites.

### Stores of two builds

`bench store` reused any store of the same sizes and seed, and gave it the same history id. Two members had loaded theirs before the freight pack gained quarantines, which changed how a pallet is split into rows. The answers were the same, but the rows' digests were not.

Both members found that within a minute, and rebuilt. By then about 113 sites had copied from them, and those sites' nodes [repaired from each other without end](bug-repair-copies-diverged-peer.md). A store's name now includes a hash of the freight pack, so such members no longer form one group.

## Other runs with stand-in sites

All on five 8-core members at 00b9a9a4, with the standard workload, once each and with every answer checked.

| Question | Result |
| --- | --- |
| What breaks first with 999 connected sites and 133,000 writes/s? | Nothing in the members. They kept up at 22 to 28 µs a write, on 2.8 to 3.6 cores, against 30 to 44 µs with 180 sites. Verdicts took 185 ms, and 872 at the p99. The one driver was 87% busy, and the hosts took up to 28% of a member, so the latency's cause is not separated |
| What does a round trip of about 20 ms between members cost? | 73.7 s in place of 53.6, which is 73% of the rate. The delay was added to all that a member sends, so the uplinks had 9 ms more too. Live verdicts had a p99 of 2.7 s |
| Do three storms slow down? | With 24,000,000 writes each, 150 to 175 s apart: 26.6, 24.5 and 32.6 s. Compaction was back to normal after 39 s, after 1 s, and not within the 60 s that were measured |

## Release 0.8.0

The question, which one machine cannot answer: with 905 real nodes, are all answers right and does no site stall, when 120 sites return over a minute, 30 of them behind the truncated log, the leader is killed, and a recall is placed?
A tenth of the fleet rehearses it first, and has to show that the snapshots happen.

### Method

The machines were taken as they came. The members kept their log for 38 s longer than the outage of 200 s, so the sites that returned last were behind it. The leader's process was killed 20 s after the first return, and restarted at once.

The checker's model has no recalls, so each site got one more owned partition with three pallets, and a script of its own checked those. After 25 s it recalled two of them at every site, and claimed one of the two and the third.
That claim had to be rejected, or to commit from a view without the recall and be listed. Once all sites had confirmed the recall, the claim of the second pallet had to be rejected.

Each node's status was sampled once a second, with a thread dump whenever its CSN had stood still for 10 s.

### A tenth

At 65bb6fb0, five of twelve sites took a snapshot. The worst site healed in 30 s, and 6,135,486 writes had no violation. But twelve nodes stood still for 10 to 23 s, while the group was two thirds idle.
Five of the eight dumps that were inside a rebase showed it [reading every key of the tail](bug-rebase-reads-every-key.md). The sites of the full run have that fix.

### The whole fleet

[performance.md](../docs/reference/performance.md#the-whole-fleet) has the figures. **All answers were right, but sites did stall.**

- **Answers.** 64,007,428 writes and 4,560 digests had no violation. Of the 300 first claims, 153 were rejected, and 147 committed and were listed. All 300 later claims were rejected. The script had also expected each of those to be predicted as a conflict, but two were answered `deferred`, which the API allows.
- **Snapshots.** 31 sites took one.
- **The leader.** Its death delayed live verdicts by at most 1.1 s. It was ready again after 28 s. The next leader was deposed as slow after 38 s.
- **The recall** was in force after 1.3 s, and every site had confirmed it when the last one healed.

| From the first return, s | Half of the sites | 90% | The last |
| --- | --- | --- | --- |
| Healed | 88 | 115 | 146 |

| Share of the cores' time | Members, in the first 100 s | Site machines, in the first 120 s: median, and range |
| --- | --- | --- |
| Computing | 52 to 61% | 35% (27 to 55) |
| In the kernel | 18 to 22% | 18% (14 to 27) |
| Idle, with a thread waiting for the disk | 3 to 9% | 2% (1 to 4) |
| Idle otherwise | 15 to 20% | 41% (7 to 56) |
| Taken by the host | 0 to 2% | 2.5% (0 to 16) |

The group had decided everything after about 118 s. It gave 370,000 verdicts a second while one member caught up and the snapshots were served, and 560,000 afterwards.

The last two sites each waited for one node, on a machine that was 4% idle. The longest time without a new CSN was 9 s at the median cut node, 14 s at the 90th percentile, and 44 s at the worst; at a connected node it was 4 s.
That is one rebase. The worst node's loop got 30% of a core, and replayed nothing for the first 20 s. It was probably testing its 410,000 writes against the recall, as 16 dumps show elsewhere.
Acknowledgements took up to 13 s at its site, although that node never held one for over 2.2 s.
[The scan for a recall](bug-recall-scan-stalls-site.md) and [a loop of forwarded writes](bug-forwarded-write-loops-on-scope.md) were fixed afterwards. The run has not been repeated with those fixes.

A healing node replayed a median of 74,700 writes, where it had replayed 350,000. Those that clients use rebase every two seconds, and replayed up to 313,500.
