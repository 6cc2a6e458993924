# Using all five commit members

## Problem

Release 0.1.0 healed 48 million writes in 156 s, against a target of 60. Its leader held all links, executed every backlog write, read every cold key and sent the followers the effects,
while the followers were 50 to 80% idle. **The redesign below does not reach the target.** It spreads the work as intended, and then drains at the pace of the slowest of five machines.

## The rig

Five members and one driver, each on a virtual machine of 8 cores (AMD EPYC) and 32 GiB, with TLS:

```
oxbow bench commit --topology ... --workload standard --sites 120 --writes N --live-sites 180 --live-rate 222
```

There were two such rigs, A and B. Their traffic passes a software tunnel that takes about a core of each machine. The hosts are shared: a machine lost 0 to 22% of its time to them,
which changed by the minute, and the same work cost the slowest member of A up to twice the CPU time of the fastest. **So a single run below shows a direction at best.**
Rates are of backlog writes. Latency includes a round trip of 50 ms, so its limit is 150 ms.

| Calibration | Rig | Verdicts/s | Live p99, ms |
| --- | --- | --- | --- |
| Release 0.1.0 in a real fleet | | 341,000 | 184 |
| Release 0.1.0 with its own driver, which has no WAN delay and the first freight pack | A | 529,000 | 129, without the round trip |
| c388840: the same design, with today's stand-ins and freight pack | A | 251,000 | 260 |
| The same | B | 504,000 | 180 to 460 in most seconds |

The two rigs bracket the fleet's figure, and neither is within 20% of it.

## Design

| Change | Commit | Chosen | Not chosen |
| --- | --- | --- | --- |
| Admission | cfbc0a6 | Control the delay that backlog adds above a measured base; see [admission.md](admission.md#pacing-to-the-slowest-member) | A fixed deep pipeline, which doubles live latency |
| Hints | b0e607f | Each execution lists the values that it read, and the ordinary final pass validates it. So there is one validator, and a changed read costs one write's execution | Validating a block as a whole: 5% of the writes use shared partitions, so nearly every block would fail |
| Uploads at every member | 4ef7c76 | A member keeps each block until it is executed, and sends the leader one batch per round | |
| Verdicts in the write log | ac9807a | A large run is stored as a reference, and derived from the logged command when it is read | |

Hints replaced the leader's effects (13ffe62) before either was measured on separate machines. That was the main mistake: installing effects cost a follower 1.5 µs a write, and following a hint costs it 4.7.

Each commit ran once on rig A, with 4,800,000 writes and a cache of 2 GiB. The differences in rate are within the rig's variation, so **none of the four shows a gain on this workload**. Hints do on [cold keys](cold-keys.md#five-members-with-hints).

| Through | Verdicts/s | Live p99, ms | CPU of the median member, µs a write |
| --- | --- | --- | --- |
| Admission; every member executes everything | 258,000 | 399 | 10.8 |
| Hints, all prepared by the leader | 290,000 | 1,180 | 11.8 |
| Uploads at every member | 234,000 | Not valid: a member fell behind and lost its links, and the rig's script then stopped it | 14.6 |
| Verdicts in the write log | 212,000 | 882 | 15.5 |

## Each later change

| Build | Rig | Verdicts/s | Live p99, ms | CPU of the median member, µs a write | Disk writes, bytes a write |
| --- | --- | --- | --- | --- | --- |
| All four changes; backlog stops while a follower is 30 ms behind | A | 116,000 | 175 in most seconds | 23 | |
| The same with a target of 200 ms and a cache of 2 GiB | A | 185,000 | 668 | 19.2 | 312 |
| A window that the slowest member releases; preparers at low priority | A | 161,000 | 185 | 18.1 | 331 |
| Also caches sized from the machine, and generations that fill | A | 207,000 | 186 | 13 | |
| The same with a target of 80 ms | A | 263,000 | 286 | 12.7 | 202 |
| Also compaction deferred throughout, and half as many decoded commands; target of 50 ms | B | 402,000 | 295 | 9.6 | 144 |
| The same with 3 workers in place of 8 | B | 420,000 | 380 | 8.9 | 145 |
| Also 5,000 live blocks a second in place of 10,000; 4 workers, target of 30 ms | A | 368,000 | 237 | 9.3 | |
| Also a young generation of at least a quarter of the heap; defaults | B | 411,000 | 234 | 8.2 | 120 |
| The same, with the profiler on | A | 286,000 | 188 | 10.9 | |
| Also a write's prediction read once; 4 workers | A | 331,000 | 327 | 10.0 | |
| Also 8 collector threads, and promotion after one pause | A | 329,000 | 330 | 9.9 | 131 |

CPU time is over backlog and live writes together. A short run's p99 is mostly its first second, which has 360 TLS handshakes and the compilation of the backlog's code.

- **Generations never filled.** The limit on one partition's bytes, which bounds a frame, also counted the session records, which no frame carries. They ended a generation every second or two.
- **Compaction was never deferred in effect.** Level 0 reached its 512 MiB long before its 72 files.
- **G1 shrank the young generation to meet its pause goal**, and paused for 15 ms every 0.4 s. With the larger one it pauses for 25 ms every 1.3 s.
  The last row's two options, which were not separated, took the fastest member's pauses from 25 ms to 11, and the slowest one's from 38 to 22.
- **The number of workers hardly matters**, although a guess was that fewer would keep the evaluator in the processors' caches. With 3 or 4 the p99 was higher, so the default is 8 again.

At c8a2352, three storms of 48,000,000 writes on rig B took 132, 130 and 142 s, with a live p99 of 178 to 188 ms. With 12,000,000 writes, a dead member gave 317,000 verdicts a second against 331,000;
two kills of the leader 296,000 against 286,000; and 20 ms between members 356,000 against 411,000. On one machine, reservations ran at 0.81 to 0.99 times PostgreSQL's rate.

On one machine the members' total counts. There `bench commit --workload reservations` fell from 382,000 a second with release 0.1.0 (one run, with its own driver and freight pack) to 175,000-192,000.
The comparison on `moves` did not fit that machine's disk of 24 GB; PostgreSQL alone did 258,000 a second.

## Roofline

A member's CPU time at 420,000 backlog and 40,000 live writes a second, from the threads' counters, less what live load alone takes:

| Stage | µs a backlog write | The leader of c388840 | Its followers |
| --- | --- | --- | --- |
| Workers: decoding, hints, and executing again the 8% whose reads changed | 1.4 | 3.7 | 0 |
| Preparing a fifth of the blocks, or encoding the effects | 1.1 | 0.7 | |
| Serial stage | 0.7 | 0.8 | 0.5 |
| Sorting and table files | 0.7 | 0.6 | 0.5 |
| Write log and its history index | 0.6 | | |
| Collection, compaction and the rest | 0.2 | 0.5 | 0.5 |
| All | 4.7 | 6.3 | 1.5 |

Live load and the tunnel take 2.5 cores besides. So a typical member could do 1,170,000 a second with all cores busy, and the slowest of rig A, which needs 1.7 times as much, about 470,000.
That member sets the pace. It is then 25 to 30% idle, and its serial stage runs 65 to 70% of the time and waits for a processor for most of the rest. The fastest is 58% idle.
No function takes over 2.3% of a member's samples. Most of the largest are the first touch of an object that another thread made, or of the record cache, and those are what the slow machines are slow at.

Live load costs every member 45 µs a write, of which 12 are its execution. The same write takes 3.7 µs in a backlog, where code and data stay in the processor's caches.

### What followed

The hints above list each execution's reads and effects, so every member still decodes each write and builds its objects. The next version carries each block's net effects by
[component](../docs/internals/commit-group.md#hints), which a member installs without parsing the writes. With only that, the full fleet healed in 154.5 s.
[provisional-passes.md](provisional-passes.md) continues from there, and has the current roofline.

## How a member uses a hint

The preparer groups a block's writes into *components*: two writes are in one if they access the same key. For a component, the hint has each write's verdict, and for each key the version that the
block expects and the value that it leaves. Keys in partitions that other sites write too have often changed by the block's turn. So the preparer dissolves their components, unless those hold over a quarter
of the block's writes. For each of those writes, the hint has its bytes, the values that it read and its effects.

In the block's turn, a member does the following (`execution.HintedUpload`):

| Case | The member |
| --- | --- |
| A component's keys are as expected | Installs it: the writes get their verdicts in order, without being parsed, and each key is written once |
| A key of a component has changed, a write is a duplicate or its dependency was rejected, or an executed write touches one of its keys | Decompresses the block, and executes the component's writes in their positions. If it had begun to install them, it repeats the command's pass |
| A write is in no component | Compares the values that it read with the current ones, and executes it only if one differs. The hint's committed values replace reads of the store |
| The catalog is not the hint's, an entry has run before, or a budget ends | Repeats the pass without the hint |

A link's next block is prepared before the previous one is applied only if the other links' blocks would not keep the group busy, since a key that has changed stays stale in every block that builds on the speculation.

Workers start on a block whose hint has arrived as soon as it is in their member's log, while it is being replicated. `commit_previewed_commands` counts these. Nothing is applied before its commit.

A member never waits for a hint, so one that is lost, late, damaged or outdated costs time and changes no answer. It trusts that the hinted results follow from the expected values.
For one hint in `pipeline.hint_audit_interval` it also executes the whole command, compares every record, and [reports a difference](bug-wrong-value-spreads-through-hints.md). That delays the live writes behind it, so by default 4 s pass before the next audit. With 1, every member executes everything.

Hints await their blocks in a sixteenth of `pipeline.cache_bytes`. A member that lags keeps the others in a scratch file of up to twice the cache's size, if its disk has that much free space.
