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
