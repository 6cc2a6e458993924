# Charging evaluator steps

## The problem

The accept queue, replay slices, commands and fair queuing all counted writes or bytes. A write may take 4,000,000 steps, though, and a freight write takes a few
hundred. So one batch held a site's loop for 256 costly writes at a time, and then the commit order for all of them.

The table has the longest wait of another client in each run of `tools/bench/scripts/costly_batch.py`, in ms. Runs alternated on a shared 32-core machine at load averages of 23 to 67.
A third run of 0.1.0 ended with HTTP 504. The changes below were measured only together.

| Batch of 1,000 | Wait | 0.1.0 | Now |
| --- | --- | --- | --- |
| 3,000,000 steps each | Acknowledgement at that node | 19,022; 9,631 | 58; 63; 81 |
| | Verdict at another site | 17,936; 12,337 | 69; 81; 85 |
| `book_dock` on one day, third batch | Acknowledgement | 381; 353 | 35; 18; 36 |
| | Verdict | 978; 249 | 130; 9; 23 |
| The same, first batch after the start | Acknowledgement | 655; 286 | 153; 104; 190 |

The first batch of bookings misses the aim of 100 ms, probably because its code is not compiled yet. The costly batch itself got all its verdicts in 22 to 25 s, against 25 to 37 s.

On three idle 8-core machines, each ran 0.1.0 and commit 3ce0048 once, one of them in reverse order:

| Batch of 1,000 | Wait | 0.1.0 | Now |
| --- | --- | --- | --- |
| 3,000,000 steps each | Acknowledgement | 7,065; 17,012; 17,182 | 49; 79; 120 |
| | Verdict | 9,792; 15,731; 15,213 | 61; 114; 107 |
| `book_dock`, third batch | Acknowledgement | 247; 270; 427 | 30; 60; 59 |
| | Verdict | 302; 374; 358 | 242; 162; 148 |
| `book_dock`, first batch | Acknowledgement | 518; 700; 771 | 184; 196; 252 |
| | Verdict | 424; 551; 513 | 472; 928; 512 |

The first batch's verdicts did not improve there. A step takes far longer before its code is compiled, so a slice of acceptance now also ends after 4 ms. Three runs of b63b327d on 24 cores:

| Batch of 1,000 | Acknowledgement | Verdict |
| --- | --- | --- |
| None | 18; 15; 19 | 42; 27; 54 |
| `book_dock`, first batch | 43; 46; 33 | 91; 118; 76 |
| `book_dock`, third batch | 26; 25; 26 | 35; 62; 33 |
| 3,000,000 steps each | 60; 56; 62 | 66; 60; 58 |

Both limits hold there. The runs have three times the cores and a later commit pipeline, so they do not show what the time limit gains alone; 8 cores were not measured again.

## At a site

A write's cost is its steps plus one step for 16 allocated bytes. Accepting, receiving and replaying yield after 250,000 steps, and then pause for about a quarter of the slice,
because an acknowledgement needs several turns of the loop on two nodes.

Slices alone do not help against many single costly requests in one turn. Queuing by principal fails when scanners share one, and by session for
sessionless writes. So the queue remembers which procedures were costly the last time, and gives their calls one turn each.

An append pays for two steps of a running rebase, which could be two costly replays. It now pays in cost, and a costly replay is a debt for later appends.

## In the commit group

| Option | Assessment |
| --- | --- |
| Sites declare each block's cost | Not built. Sites are not trusted, and a write can cost more in the commit order than in its prediction |
| Stop at a step budget and close the link, as the memory budget did | Not built. Each costly write would cost a reconnection, with a backoff of up to 500 ms |
| Stop at a step budget, and let the leader propose the section again | Chosen. The memory budget now uses it too |

The budget is for each replica set, so that other sites in the command still run. It counts only steps beyond 16 a byte, so ordinary blocks never reach it. A budget does not bound
the number of commands in flight, so costly queues share a lane that has one.

The first version gave an interrupted headquarters batch a new queue at the lane's current virtual time. It then won every turn, and a cheap write waited
for the whole batch. `CostlyBatchTest` found that by counting CSNs.

## Bookings

`book_dock` parsed timestamps in a loop of the evaluator for each booking of the day. `overlapping` compares them as text in one call. The day's record is still
rewritten whole, because its format is public, so a batch on one day stays quadratic in bytes, up to 1,441 bookings.
