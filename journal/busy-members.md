# Keeping the members busy in a storm

## Problem

On five 8-core machines the warehouse storm healed in 166 to 202 s while the members idled for 30% of it or more. No metric said what they waited for.

## What the first metrics showed

- **Threads on a live write's path waited for a CPU longer than they ran**, although the machines were a third idle: the leader's main loop ran for 0.14 s of each second and waited for 0.27, and its Raft loop 0.08 and 0.18.
  A nice value sets a thread's share, but does not let another preempt it. The budget took that wait for a queue of backlog, and shrank.
- **The slowest machine changed by the minute.** Hosts took up to 60% of one machine at a time. When that was the leader's, the rate halved for 20 s, since the budget was released only by the leader's own execution.
- **The balancer moved 5 to 9 uploads a second**, because it followed the execution delay, which fluctuates fourfold with each flush. Each move discards a window of blocks.
- **A member that fell behind did more serial work.** Its live commands were speculated without their sites' previous blocks, so 46% of its commands took a final pass, against 14 to 19% at the three fastest.
- **The blocks without a hint at any member were not backlog.** In two runs, about 230 came from the creation of the records before the outage, and 0 to 35 from the drain. Large live blocks get none while backlog arrives, and a stall makes live blocks large.
  A pause of 2 s also released all of a member's waiting backlog without hints. Stalls now count in checks, and release one block a link at a time.
- **The stalls of 4 to 10 s were probably the driver's.** In the one that was sampled, the driver was faulting in new pages of its heap, and the members' blocks grew meanwhile.

## Runs on five machines

Each row is one run of 14,000,000 backlog writes under 40,000 live writes/s, on one set of machines whose hosts took 5 to 40% of their time. That share changed between runs, so only large differences count.

| Variant | Backlog verdicts/s in mid-storm | Live p50, ms | Limit |
| --- | --- | --- | --- |
| Short slices, a leader without sites, and uploads by the preparers' pace; target of 20 ms | 215,000 | 115 | The budget, 91% of the time, at 2.4 MB |
| That, with a budget of at least 6 MB and an eighth of the audits | 480,000 | 160 | The budget, 86% |
| That, with the preparers in the idle class | 460,000 | 135 | The budget, 59%; prepared blocks, 32% |

**The budget cost half of the rate for 20 ms of latency.** Within the first run, a budget of 1.0 MB gave a round latency of 39 ms, and one of 3.1 MB gave 46. Most of that latency was replication on busy hosts, which no budget removes.
So the target is now 30 ms, and rises while the members' own queues are short. With those defaults the whole storm healed in 139 s, with a p99 of 588 ms.

## Priorities

`bench commit --workload warehouse` on one machine, with three CPUs for each member, 72 backlogs and 9,600 live writes/s. One run each:

| Variant | Backlog verdicts/s | Commit and witnesses, ms | Round latency, ms | Live p50, p99, ms |
| --- | --- | --- | --- | --- |
| Nice 10 for the preparers and the flush, as before | 322,000 | 8.9 | 38 | 96, 156 |
| Also slices of 0.5 ms for the loops, and 1.5 ms for the workers | 314,000 | 5.0 | 35 | 91, 171 |
| Also the idle class for the preparers | 292,000 | 4.8 | 20 | 82, 169 |

Only in the last row are the preparers the limit, as intended: they take what the ordered commands leave, and the budget is a safeguard.

| Option | Decision |
| --- | --- |
| The idle class always | Not chosen. Under other processes' load such a thread gets a three-hundredth of a CPU, and each safepoint waits for it. An unprivileged thread cannot leave the class, so there are two pools, and the machine's foreign load chooses |
| The idle class for the flush too | Not built. Two sorting threads among eight preparers would get less than the flush needs |
| Long slices for the background threads, in place of short ones for the others | Not built. A preempted thread would wait longer, and with it a safepoint |
| Five members on shared CPUs as the test of priorities | Useless. Each has a session, and Linux shares the CPUs between sessions first |

## Outliers in the ordered commands

A trace of the commands that took over 20 ms at a worker showed the audits: one a second at each member, of 30 ms each, behind which every live write waited. They are now at least 4 s apart.
An audit after the fact, against a view of the earlier state, would delay nothing. It was not built.

Each demotion made a second's p99 600 to 900 ms, since its sites closed their links before they opened new ones.

## The window of speculation

Live commands now wait for their sites' earlier blocks to be speculated, which took final passes from 30 to 140 a second to 8. **That exposed a priority inversion.** The window counted started commands, so later backlog filled it while a live command waited.
That command then started only as the head of the queue, and the executor loop waited for live commands for a third of its time, even at a member that was 75 ms behind. The window is now a distance in the log.

Backlog is also speculated from the moment of its append, during the 15 to 20 ms of its replication. A block whose hint has not arrived waits for its commit, since executing it would cost far more than the wait.
Live commands wait too, or they would race with their supplied values.

On a slow member those waits then chained round by round, at about the speed of the log, so it could not catch up. A live command now skips them when the executor loop would otherwise idle.

**Previews have a cost.** A block is speculated about 15 ms earlier, so more of its shared keys change before its turn. On one machine with three CPUs a member, one run each:

| | Backlog verdicts/s | Executor awaits backlog, % | Serial executions/s | Live p50, p99, ms |
| --- | --- | --- | --- | --- |
| Without previews | 290,000 | 11 to 17 | 730 to 1,380 | 137, 563 |
| With them, and with a steadier base latency | 285,000 | 7 to 9 | 1,180 to 1,360 | 110, 237 |

Those members had no idle class, and their CPUs were saturated. There the higher target buys no rate, and only adds latency: compare the 96 and 156 ms above.

## A slow leader

| Option | Outcome |
| --- | --- |
| Release the budget by the followers' CSNs, which the commands' declared write counts predict | Built. The leader's own execution then holds nothing back |
| Resign once the backlog has stopped waiting for the leader | Built, and not enough. A leader whose host took half of its time had a delay of only 60 ms, but took 51 ms to commit and release a round in place of 13. The others idled for 50 to 80% of their time, at 130,000 writes/s |
| In a storm, resign at three times the median delay | Built |

One pair of runs on one machine, with three CPUs a member and the leader cut to one when the drain began: the last rule changed the leader after about 4 s, in place of about 9 s.
The backlog healed in 18.4 s against 20.2 s, with a live p99 of 348 ms against 373 ms. That is within the noise of single runs, and the rule has not run on five machines.

## Tried without a gain

| Idea | Result |
| --- | --- |
| The workers at nice 5, with one sorting thread a generation | The executor loop waited as long for its CPU, and the workers longer. Not kept. The idea came from the delay at a member, which doubles while it sorts a generation |
| A quarter of the uploads' share for the leader and for demoted members | With two demoted, two members prepared nearly everything while the leader idled. It is now a half, and the leader's only while three followers keep up |
| The base latency as the least of all rounds without backlog in 6 s | Worse. A small budget gave more such rounds, and so a lower base. With four slow members it was 13 ms against a latency of 57, and the budget stayed near its floor at 70,000 writes/s. It is now the least of three samples, at least 1.5 s apart |
| A round of at most a quarter of the budget, in place of 0.4 | No lower latency in the model. The overshoot came from the rounds that refill the pipeline after a probe, which no longer count |

## What stands in the way

On machines with little steal, the last run of 14,000,000 writes took 25.5 s, with 600,000 to 770,000 verdicts in most seconds, a live p50 of about 125 ms and a p99 of 341 ms. The followers were 75 to 90% busy, and the leader 50 to 80%.

- **The executor loop.** At the busier followers it applies commands for 60 to 70% of the time, and waits for live speculation for another 20%. So any pause leaves a queue of 15 to 30 ms, and the budget holds the backlog back for 85% of the time.
  It runs 2,600 writes a second again, and 30 to 40 final passes.
- **The processors.** A follower uses 5.0 to 5.6 cores at 580,000 backlog writes a second, and the network takes about one more. The target needs 800,000.
- **The p99 of 150 ms.** The uplink, the site's interval, the batch, the round and the replication take about 85 ms. A young collection adds 15 to 25 ms at the site's member, the leader or the feeding member.
  On hosts with steal, even seconds of 130,000 backlog writes had a p99 of 135 to 147 ms.

## Scheduling and the stages' states

A member gives its message loops and workers short time slices, so that from Linux 6.12 on they preempt the preparers, the flush, compaction and the optimizing compiler (`process.MemberScheduling`).
The preparers run in the kernel's idle class, while other processes use under 35% of the processors and the store reads through io_uring.

| Counters | States |
| --- | --- |
| `commit_admission_STATE_micros`, at the leader | `blocks`: none is prepared. `budget`, `round`, `probe`, `slowest_member`: the [budget's](../docs/internals/commit-group.md#admission) rules. `storage`: a flush, compaction or the witnesses lag |
| `commit_executor_STATE_micros` | `empty`, `awaiting_live`, `awaiting_backlog`, `awaiting_flush`, `applying_live`, `applying_backlog` |
| `commit_preparer_STATE_micros` | `uploads`: no block has arrived. `lookahead`: earlier blocks are unapplied. `leader`: enough blocks are queued at the leader. `threads`: all preparers are busy |
| `thread_cpu_seconds`, `thread_run_queue_seconds` | Each group of threads runs, or waits for a processor |
