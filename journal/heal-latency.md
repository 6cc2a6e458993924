# Acknowledgements during a heal

## Problem

With one core a node, acknowledgements had a p99 above 20 ms in a heal. A profile of the slowest 2% found two causes besides the shared disk.

1. A site whose feed lags gets whole generations of up to 8 MiB as one frame. Their decoded effects survived young collections, and each heal had two or three full collections of 40 to 90 ms.
2. A thread at nice 10 still finishes its time slice, so a sync's thread waited up to 4 ms for the core, twice in each acknowledgement.

## Frames in parts

| Option | Judgement |
| --- | --- |
| Smaller generations | It cost the download 9 bytes a write, and every member more flushes |
| One native write batch, filled chunk by chunk | Atomic without any recovery, but a frame may have 32 MiB compressed, and the memtable has 4 MiB |
| Parts without a marker, since a restart applies the frame again | A commit log whose end was lost would leave a state of no CSN, which nothing detects |
| **Parts as one installation of the store** | Chosen. Views keep the old state, and a restart finishes the frame or reports damage |

A part is 1/64 of `site.rebase_bytes`, so the simulator's small limits split most frames.

## Time slices, and pauses of the loop

The log threads get a slice of 0.1 ms and the loop one of 0.7 ms, so they preempt when they wake. In the profile's runs that alone lowered the p99 from 12 to between 8 and 9.6 ms; I did not measure it alone again.

I expected those two changes to suffice. But once the download was smaller, the drain ran at 75,000 writes a second in place of 47,000, and the core was full. The p99 was 34, 59 and 27 ms, against 34, 83 and 26 before.
A merged frame's rebase keeps the loop runnable for about 60 ms. A short slice helps only a thread that wakes, so the compiler, the compaction and the store's thread probably each took a tick of 4 ms in turn.
The loop now sleeps for 1 ms after 0.8 ms of view slices or of encoding blocks, unless a request waits for the view.

| One pair of runs side by side, on a machine with a load of 120 | No pause | Pause |
| --- | --- | --- |
| Acknowledgement p50 and p99, ms | 8.0; 31.5 | 5.6; 18.7 |
| Read p99, ms | 20.4 | 12.4 |
| A bare synced write's p99, ms | 9.4 | 8.6 |

A pause after 0.4 ms, and nice 19 for the store's threads, each ran once at a load of 160, where the bare write's p99 was 15 ms. Those runs show nothing, and neither was kept.

## Result

On an idle machine, with the pauses, the worst window's p99 was 12, 11 and 15 ms at 2 Mbit/s. At 20 Mbit/s and 200,000 pallets it was 31, 44 and 35 ms, so **that target is missed**, and the pauses show no clear gain there.
The slow seconds are mostly the later ones, in which the feed lags by 30,000 to 80,000 writes. I did not find their cause. Two runs also had one second at 64 and 84 ms, which suggests a full collection.

## The loop that never slept

`perf record --switch-events` on the three cores showed what the pauses had missed. The loop of the node with the uplink ran 169 times for over 4 ms without sleeping, and each time it stayed runnable,
a thread of low priority could take the core for a tick. A profile with timestamps showed why: a block took 2 ms to encode, and the view's slices ran during that pause and the reverse.

| Change | What it showed |
| --- | --- |
| Blocks of 32 KiB or more are compressed on a thread of their own | Runs of over 4 ms fell from 169 to 77, and the p99 from 33 to 16 ms, in one run each. That run also had a smaller page cache |
| The view's page cache has 80 MiB, not 128 | The peak fell from 412-427 MiB to 365-390. The replay benchmark was not repeated |
| `HeapLimiter` collects once a burst has ended. **Undone** | A backlog leaves up to 72 MB of garbage, and the drain may then reach the limit: a pause of 57 ms gave one run a p99 of 41 ms. But the rule only moved the pause, and added others |
| A step of the sessions' scan counts their writes | A step refreshed 16 sessions with all their committing writes. At the peers, runs of over 8 ms fell from 15 to 11, which is within the noise. One session is still refreshed at once |

A first rule for the end of a burst looked at the old generation's growth. The peers promote nothing for seconds in mid-drain, so it collected there. A second counted young collections. It collected in the middle of a heal
at 2 Mbit/s, whose worst window then had a p99 of 45 ms, and at both peers just after each fast heal. Most figures below and in the manual were measured with one of those rules.

**The target is still missed.** Later runs had 21, 27, 30, 30, 28 and 15 ms, on a machine with a load of 30 to 200, at 18 to 29 CPU-seconds for the site where the run with 16 ms had 17. They cannot tell the code from the machine.
The uplink node's core is 94 to 97% busy: the loop takes 3.3 s of 8, compaction 0.8 to 1.5, the compiler 1.0, the frames 0.7 to 0.9 and the encoder 0.5 to 0.7. Fewer compactions during a drain are the next thing to try.

## Large sites

Single runs on shared processors, without violations.

- **5,800,000 pallets**, of which 0.5% have bodies: healed in 6.8 s, with a p99 of 31 ms and 317 MiB. The size of the store showed no cost.
- **A tail of 12,000,000**, before the changes above: restarted in 18 s, healed in 192 s, with 1.1 GB. The p99 was 102 ms for acknowledgements, and 2.7 s for reads in the worst window. Most slow seconds were those of a publication,
  which led to the change of the sessions' scan. The long reads and a single acknowledgement of 205 ms every few seconds were [explained later](bug-session-refresh-blocks-the-loop.md), as far as a shorter tail shows. The run was not repeated.
