# Taking work off the executor loop

## Problem

With [hints](prepared-blocks.md), the full storm still took 154.5 s. On the rig the slowest member's executor loop was 82% busy at 394,000 verdicts a second, while its machine was 28% idle.
Live load alone took 36 of those 82 points, or 9 µs a write.

A pointer chase through 128 MiB takes 190 to 370 ns a step on these virtual machines, and arithmetic is equally fast on all of them. So the loop's time is cache and TLB misses, mostly on objects
that a worker has just made on another core. Its profile was flat: no function took over a tenth of it.

The hosts are shared, and the same work cost one machine up to 3.6 times the CPU time of another. Which machine was slowest changed within minutes. So each row below is one run of
`bench commit --workload standard --sites 120 --writes 12000000 --live-sites 180 --live-rate 222`, and gives the slowest member of that run.

## Each change

| Build | All verdicts/s | Executor, live load alone | Executor in the drain | Commands confirmed |
| --- | --- | --- | --- | --- |
| Before; a slow leader | 299,000 | 41% | 72% | |
| Before; a slow follower | 394,000 | 36% | 82% | |
| Hinted keys stay in the hint's buffer; a slow leader | 333,000 | 37% | 65% | |
| Also provisional passes | 378,000 | 26% | 66% | 42% |
| Also sessions are rewritten when a verdict changes | 439,000 | | 78% | 29% |
| Also speculation sees the sessions of earlier blocks | 573,000 | | 51% | 97% |

- **Keys without slots.** A hinted key was five objects, which a worker made and the executor visited twice. It is now one object beside its neighbours, and its bytes go from the hint to the cache.
  On a typical member the executor's cost of a backlog write fell from 0.8 µs to 0.6.
- **Provisional passes** nearly halved the executor's live load at once: 22% to 12% on a typical member. They did nothing for backlog, because no backlog command was confirmed.
- **The first guess at why was wrong.** I took the failures for shared keys, whose writes change their verdicts in a quarter to half of all blocks. Leaving those components out of the hint, and rewriting single sessions,
  were both necessary, and neither confirmed a single block.
- **The cause was in the preparer.** It saw the records of the link's earlier blocks, but not their sessions. So it rejected each write that required one of those blocks, and the hint left it out. Every member then
  executed it in the final pass, and discarded the components that it touched. These were nine tenths of all serial executions, which fell from 455,000 to 45,000. Counting the failures by reason, and printing one key, found in
  minutes what the profile had not shown.
- Adding a hint's new keys to the key filter before its shared components were discarded made those writes read the store: 130,000 reads in place of 17,000. Leaving them out of the hint brought it to 33,000.

With the executor at half of a core, the slowest members' processors are the limit, and preparing blocks is two fifths of what backlog costs them. So **uploads now follow each member's execution delay**, where
they had been spread evenly. In consecutive runs on machines of which three were slow, that gave 547,000 backlog verdicts a second against 472,000; the second run was half as long again, which favours it by about 3%.
The slowest member prepared 3,144 blocks and the fastest 5,973. The 248 moves raised the upload from 27.6 bytes a write to 29.4, so the delay's average was doubled in length afterwards.

## The warehouse workload

`--workload warehouse --records 5000 --writes 8000000`, one run each, on the slowest member:

| Build | All verdicts/s | Executor | Workers | Commands confirmed |
| --- | --- | --- | --- | --- |
| Workers check only a hint's shared keys | 258,000 | 74% | 152% | 55% |
| Workers check all of its keys | 291,000 | 39% | 178% | 94% |

Headquarters writes to each site twice a second, so nine blocks in ten had a stale key, which only the executor found. It then executed that key's component itself, and read the store for it.

### With cold records

With 3,000,000 pallets and 352 MiB of caches, 24,000,000 writes drained at 74,000 a second at 98af2cd6, and the members were 15 to 45% idle. The live load alone took 2 to 5 cores of each.
Hints spread the backlog's reads, but every member reads the records of every live write: 33,000 reads a second, at about 50 µs each. On the leader those reads took 1.4 cores, the repeated passes that deferred reads cause 0.6,
and compaction 0.6. Preparing blocks took 0.1. Even with no idle time, the backlog would reach only about 200,000 a second.

Giving live blocks hints too, with `pipeline.prepared_block_bytes=128`, drained 2,400,000 writes at 209,000 a second. But it did so by starving the live load, whose p99 was 10.8 s:
a live block waits behind the backlog's for a preparer of low priority. **A lane for live blocks in the preparer is the next design to try.** It was not built.

## Roofline

One member in a storm of 48,000,000 writes at a25931fd, while the group decided 680,000 backlog and 40,000 live writes a second. The five machines were equally fast in that run.

| Use | Cores | Of that with live load alone |
| --- | --- | --- |
| Workers: live writes and the 8% of backlog that hints leave out, 0.75; decompressing and decoding, 0.5; checking and installing hints, 0.3 | 1.55 | 0.65 |
| Preparing a fifth of the blocks | 0.95 | 0 |
| Sorting, table files and the retained log | 0.7 | 0.15 |
| The executor loop | 0.45 | 0.2 |
| Links, Raft and the main loop | 0.6 | 0.7 |
| The write log, the feed, collection and compilation | 0.7 | 0.45 |
| The machines' software tunnel | 1.0 | 0.8 |
| Idle | 2.05 | 5.05 |

A backlog write therefore adds 4.1 µs at each member, and a live write costs 54. With no idle time, 8 cores would decide about 1,150,000 backlog writes a second, and the runs reach 49 to 59% of that.
The target of 800,000 needs the members 85% busy, and they were 82% busy at 670,000 when [the latency target](admission.md#the-latency-target) was tripled. A deeper queue alone cannot close the gap.

The profile is flat. The largest single items are reads of the store for live writes (0.17 cores), the decompression of blocks (0.15) and the kernel's page cache under the flushes (0.23).
The rate also falls by a sixth during a storm, as the backlog evicts the live sites' records from the cache: store reads rose from 1,700 a second to 6,900.

**Five members on one machine pay for this design.** On 16 cores they decide 468,000 to 539,000 reservations a second, against 878,000 to 1,121,000 with release 0.1.0, in three alternating runs.
Each spends 5.3 µs on a write. By a profile, 1.5 of that is its fifth of the preparation, 0.85 decoding and installing, 1.0 flushing, and 0.3 each the write log and the executor. A follower of release 0.1.0 spent 1.5 in all.
No item is large enough to restore the old rate.

## Not built

- **A second loop for installing.** It would split the executor's time about 55 to 45, but add a hop for every object, and make the final pass read commands that are not in the cache yet.
- **Not waiting for the slowest member.** It gains only where machines differ, and leaves that member minutes behind.
- **Hints for live blocks on small records.** They would save about half a core on each member, but put the preparation and a message on the path of every live verdict.

## One check in place of thirteen

`CommandPass` had thirteen calls of `requireFinalPass()`, one for each rule that a provisional pass cannot validate, and a forgotten one would have made members diverge. The list is now inverted. `ProvisionalPass.isConfirmable` accepts
only a pass that gave each declared write its first verdict under one catalog. Every other record needs `DecisionRecorder.requestFinalVerdicts`, which gives a speculative pass null and ends its provisional state.
The one explicit call that remains is for a block whose predecessor is not visible yet, which speculation runs although a final pass might skip it. A batch with a refusal now takes a final pass too.

## When a pass is confirmed

| What differs | The executor loop | Metric |
| --- | --- | --- |
| Nothing, or records that executed writes read | Runs those writes again, and puts the result in the cache | `commit_confirmed_passes` |
| Also the verdict of such a write | Also records that session's verdicts again | `commit_rewritten_sessions` |
| The CSN, the catalog, a session, an origin, a hinted key, or a dependency's outcome | Runs the whole command in a *final pass*, which reuses the executions that are still valid | `commit_final_passes` |

Only a pass that gave each of its writes a first verdict can be confirmed. So duplicates, refusals, exhausted budgets and the members' own maintenance commands always take a final pass, as do range reads and catalog changes.
