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
