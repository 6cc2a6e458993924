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
