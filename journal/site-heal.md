# A site's share of the heal time

**Problem.** With few cut sites the commit group finishes first, and the site sets the heal time. The first storms took 10 to 15 s for one site of
400,000 writes. Its upload is 8.4 MB, or 3.4 s at 20 Mbit/s, which is the roofline. A profile showed the main loop in rebases, at 8 to 14 µs for
each committed write, and idle half of the time.

| Change | Effect by itself | Method |
| --- | --- | --- |
| Pace only slices that run writes again, and cut a slice from 1 ms to 0.2 ms | 10.5 and 15.0 s before, 5.1 s after | One cut site of three. Single runs at load averages of 60, 69 and 43, so only the direction is certain |
| Report syncs, and apply frames, at once only for nodes that have clients; acknowledge the feed by size or tick | About 20 messages per live write become 11 | Counted from the protocol, not measured |
| The client compiler only | Not adopted, see below | |

The wrong guess was that all rebase work needs pacing. Only replay can be quadratic. Removing a committed write happens once, so pacing it just
delays the verdicts.

**Client compiler only** (`-XX:TieredStopAtLevel=1` on commit 1ad5c62), three alternating runs on an idle 32-core machine, `bench storm --sites 6 --cut-sites 3`
and `bench steady --sites 1 --parts capacity`:

| | Both compilers | Client compiler |
| --- | --- | --- |
| Heal, s | 10.4, 8.2, 7.7 | 11.4, 10.7, 11.8 |
| Acknowledgement p99, ms | 45, 24, 21 | 13, 12, 15 |
| Connected node, MB | 178-182 | 125-129 |
| Single writes/s | 9,900-11,200 | 5,600-6,100 |
| Batched writes/s | 44,000-50,000 | 27,500-28,000 |

It saves memory and 22 s of compilation per node, and loses 30% of the heal speed and 40% of the capacity. Limiting the server compiler's inlining
got most of the saving without the loss ([site-capacity.md](site-capacity.md)).

## Replays, frames and the collector

**Roofline.** A backlog write needs, on each node, its removal from the view and about one store write: 2 to 3 µs. The nodes of cut sites used 15 to 17 µs of all threads
in a 5 s heal, and more the longer the heal took, because each rebase replayed the writes on shared records again and the next began at once.

`bench storm --sites 12 --cut-sites 5 --backlog 400000`, alternating on a 32-core machine. Both commits have the cheaper removal of [replay.md](replay.md). They differ by
the changes below, those of [site-live-cost.md](site-live-cost.md), and one change to the commit pipeline (`45f7eda`). No run had a violation, and none held the foreground limits.

| | `519fb97` | `2d80783` |
| --- | --- | --- |
| Time that the virtual CPUs waited for the host, s | 352, 1, 11 | 9, 1, 3 |
| Heal, s | 12.6, 8.2, 9.4 | 7.4, 6.4, 6.5 |
| Replays, millions | 5.1, 5.5, 5.6 | 0.67, 0.58, 0.59 |
| CPU-seconds of cut sites | 138, 110, 126 | 78, 75, 73 |
| CPU-seconds of connected sites | 55, 37, 45 | 30, 26, 27 |
| Acknowledgement p99, ms | 47, 17, 25 | **35, 21, 28** |
| Read p99, ms | 31, 12, 16 | **25, 15, 21** |
| Largest cut node, MB | 313-317 | 359-362 |
| Largest connected node, MB | 160-163 | 153-157 |

| Change | Gain by itself |
| --- | --- |
| A rebase waits 50 µs for each replay of the previous one, at most 1 s | With three cut sites and the old removal, in two runs: 7.2 and 7.1 s on a peer's main loop before, 5.7 and 5.5 s after |
| Four times that wait at a node without reads or writes | Not measured apart |
| Frames wait in proportion to the tail, and a batch writes each record once | The store thread: 0.82 s before, 0.55 to 0.67 s after, in one run |
| Queued changes are flat bytes (`ChangeList`) | With the row above, collection pauses fell from 0.21-0.28 s to 0.13-0.21 s |

Latency got worse in the two quiet rounds. Two changes were suspected and undone after `2d80783`; that is not confirmed to help. Two alternating rounds
of a five-site storm on 8 overloaded CPUs gave a p99 of 57 and 54 ms with them undone, and 44 and 49 ms before. A quiet machine has to decide.

- The hedge delay grew under load ([site-live-cost.md](site-live-cost.md)).
- The young generation started at 8 MB and was meant to grow under load. It saved a connected node 7 MB, but the collector's logs show that it did not grow during a drain.
  The heap reached 80 MB in place of 50, close to a full collection. It is fixed at 16 MB again.

**What is left.** A write that must be inserted out of order, as after a failover, waits for the running rebase, which takes seconds under a tail of millions. The flat
changes let one rebase hold more commits than before, which may lengthen that wait.

A cut node now uses about 12 µs per backlog write, live load included. A third of that is the optimizing compiler, which meets the drain's code for the
first time: 350 methods and 1.4 s, once in a process's life.

**Not built.** When a rebase commits most of the tail, building a new view from the rest is cheaper than removing writes one by one. It needs two
views that both take appends, and twice the memory.

## A drain that starts with a snapshot

Sites that returned from behind the truncation point showed no verdict for 30 s. A snapshot makes the next rebase replay the whole tail, while the
upload and the feed go on. Each write with `requires` looked for its required verdict in that rebase's old view of the store, and the seek skipped
every run of the session that had arrived since: quadratic time. A prefix now remembers each session's last verdict, and seeks only at or below it.
`bench storm --sites 2 --cut-sites 1 --set log.retention_millis=3000` on eight busy CPUs healed in 24.7 s before, with a profiler attached for nine of
them, and in 13.1 s after; one run each. [snapshots.md](snapshots.md#the-rebase-after-a-snapshot) has the removal of the replay itself.

## Drains that last a minute

**Problem.** In a fleet's storm, a site's verdicts arrive over 60 to 100 s, among other sites' changes to shared records. Every rebase replays the same 2 to 5% of the tail, and for them it loads nearly
every page of a view of 310 MB through a cache of 80 MiB: 12 to 14 KB for each replay. A profile gave the view 54 to 73% of the main loop's time, and page loads 29% of that.
Nodes on hosts that took half of their CPU time needed about 20 s for one rebase. The worst of it was [a bug](bug-full-queue-rebases-once-per-batch.md).

**Method.** A temporary build enabled the changes at one of two cut sites: `bench storm --workload warehouse --sites 3 --cut-sites 2 --records 50000 --body-share 0.028 --uplink-mbit 3`, on CPUs
that were overloaded several times. The two sites' backlogs differ, so only the figures for each replay or rebase belong to one change.

| Change, in three runs | Without | With |
| --- | --- | --- |
| A replayed write's body, prediction and outputs move to the newest pages, once. KB read for each replay at the scanners' node | 13.6, 13.2, 14.5 | 8.5, 10.7, 11.0 |
| A pause that ends late earns as much time without pauses. Rebases at that node | 12 in 51 s, 11 in 33 s, 14 in 30 s | 23 in 56 s, 12 in 32 s, **12 in 31 s** |
| A node without clients waits up to 16 s for a rebase that would mostly replay. Thousands of replays at the third node | 108, 104, 86 | **133**, 87, **95** |
| All of them, and the early rebase below. CPU-seconds of the site | 49.3, 39.7, 37.3 | **50.8**, 35.7, 34.7 |

Only the first change shows a gain in every run. The second helped in the first run, whose CPUs were the most overloaded. The third shows none; hedged requests probably counted as clients there.

| Further change | Result |
| --- | --- |
| A rebase starts early once it removes half of the tail | One site with one core a node, one run each on a busy machine: the two peers finished 1.1 s after the scanners' node without it, and 1 s before it with it. The heal took 9.9 and **10.2 s**, since that node's core was full |
| A rebase does not pause while the queue is full | Not measured apart. It may raise the p99 of a node that lags |
| Frames are applied at normal priority while the store lags by over 1 MiB. **Not kept** | The same heal took 10.3 s. In the fleet, the slowest verdicts waited 0.06 s for the store and 1.7 s for their rebase |

**A starved node.** One node of a site had a quarter of a core, and `site.rebase_bytes` was 4 MB. In one run each, its site healed in 101 s with the bug, in 45 s without it, and in **46 s** with all the changes above.
The other site took 32, 19 and 21 s. The first run was stopped before its check. What remains is that node's own work, 11 CPU-seconds.

**What stands in the way.** A cut node's profile is flat: the view has 25% of its CPU time, requests and links 20%, the optimizing compiler 25%, compaction 9% and applying frames 8%.
A replay still loads the pages of its write's nodes, which cannot move. With one core a node at 20 Mbit/s, the download alone takes 6.6 to 7.2 s. Not tried: eight files in level 0 of a site's store, and shifting more than one counter.
