# One site's capacity

The goal is 20,000 single or 200,000 batched writes a second at one node, in 150 MB. **Both rates are missed.** The memory goal is met
without TLS.

Figures are from `oxbow bench steady --sites 1 --parts capacity` on a 32-core virtual machine that other work kept at a load average of 70 to 200.
The main loop waited for a core 15 to 40% of the time, and the same build varied by 30% in CPU per write. Rates are therefore lower bounds, and
most gains are given as shares of a profile (async-profiler, 4 to 15 s, one run each). Every run had 0 violations.

## Roofline

| Resource | Measured | Limit |
| --- | --- | --- |
| Main loop | Busy or runnable 75 to 95% of the time | **The limit.** The goals leave it 50 µs for a single write and 5 µs for a batched one |
| Kernel time of a single write | 18 to 23 µs on the main loop | About 50,000 a second with no other work |
| Evaluator | 0.9 µs ([evaluator.md](evaluator.md)) | 1,100,000 a second |
| 128 closed-loop clients | `fdatasync` takes 0.2 to 0.4 ms, a reply about 20 ms | Over 100,000 a second if a reply took 1 ms |
| Load driver | Each of its threads used under 20% of a core | Not the limit |
| Uplink, 20 Mbit/s | At most 8 Mbit/s. A single write sends 33 bytes and receives 52; a batched one sends about 20 | Not the limit. It carries 48,000 single verdicts or 125,000 batched uploads a second, so 200,000 can only be a burst that grows the tail |

## Profile

Percent of the accepting node's main loop.

| | Single, before | Single, after | Batched, before | Batched, after |
| --- | --- | --- | --- | --- |
| **CPU per write, µs** | 98, 124 | 100 to 111 | 25, 31 | 16 to 19 |
| **Writes a second** | 4,000, 7,500 | 5,400 to 6,800 | 17,500, 27,800 | 32,000 to 38,000 |
| System calls | 23 | 19 | 1 | 2 |
| HTTP, JSON, tokens and the event loop | 27 | 26 | 13 | 8 |
| Tentative view and rebase | 11 | 17 | 50 | 43 |
| RocksDB reads | 12 | 14 | 9 | 7 |
| RocksDB seeks | 5 | 0 | 9 | 0 |
| Validation and execution | 9 | 7 | 15 | 28 |
| Acceptance, peers and uplink | 14 | 16 | 4 | 12 |

Batches cost about a third less. Single writes show no gain beyond the noise. Each peer spends about 45 µs on a single write and 15 to 20 µs on a batched
one, so a faster accepting node alone would leave its peers' views behind.

## Changes

| Change | Gain by itself |
| --- | --- |
| `RejectionIndex`: `requires` seeks the store only for a sequence that may be rejected | The seeks, 5% of single and 9% of batched writes, left the profile |
| Batches of 16 KiB or more are parsed on a worker | 5 to 8% of the main loop moved there; total CPU is no lower |
| `AcceptanceQueue`: one entry for the requests of a loop turn | One pair of runs: 109 to 100 µs on the accepting node, 54 to 47 µs on its peers. That is within the noise. Upload bytes did not fall |
| A Bloom filter on the memtable | Memtable look-ups fell from 4% to 2% of single writes |
| Names are checked without encoding them; a prediction is attached without a second parse | Not measurable |
| The benchmark warms up for 10 s, not 3 s | Not measured apart. With the default options C2 was still using 40 to 57% of a core after 10 s |

## Compiler time and memory

A connected site at 400 writes a second with reads and verdict streams, after one minute. Each cell has the accepting node, then a peer.

| Options | C2, CPU-seconds | Resident MB | Peak MB |
| --- | --- | --- | --- |
| Default compiler options (native memory tracking on, 2 MB) | 22.1, 15.8 | 164, 157 | 188, 171 |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 10.9, 7.4 | 154, 148 | 160, 151 |
| `FreqInlineSize=60`, `InlineSmallCode=500`, `LoopUnrollLimit=10`, `LoopOptsCount=10` | 7.5, 5.5 | 152, 146 | 152, 151 |
| That, with `C1InlineStackLimit=0` and `C1MaxInlineSize=15` (chosen) | 7.8, 5.3 | 146, 136 | 151, 142 |

Four simultaneous runs of `bench replay --tail 400000` checked the compiled code's speed: 6.3 CPU-seconds for the drain with the default options, and
6.2 to 6.5 with three sets of C2 limits. The whole process fell from 33 to 24 CPU-seconds. Of the resident memory, 38 MB is files that all nodes of a machine share.

Higher thresholds for C1 saved 6 MB alone, and nothing on top of its inlining limits. A young generation that starts at 8 MB and may grow saved 7 MB on a
peer, but grew on the accepting node, which ended at 157 MB.

## Batches one after another

Eight clients' batches used to take the loop in turn, 25 ms for each round, and left the rebase 0.2 ms of it. Nothing committed at the node during the measurement: the
rate was that of a growing tail. Now one batch runs at a time (`AcceptanceQueue`), it yields to a running rebase, and at most three are parsed (`BatchGate`).
Two alternating rounds on 8 virtual CPUs of a shared machine, which also differ by the new view and by [site-live-cost.md](site-live-cost.md):

| | `d8013a7` | `2d80783` |
| --- | --- | --- |
| Single writes/s | 11,700; 11,000 | 13,100; 15,000 |
| Batched writes/s | 62,300; 44,300 | 54,100; 61,700 |
| Frames applied meanwhile | None | All |
| Peak memory, MB | 465; 446 | 307; 319 |

The main loop is the limit: it is busy or stopped by the collector 90 to 99% of the time, and the driver uses half a core. A batched write costs it 13 µs: execution 34%
(10 points of that store reads), validation 14%, the view 18%, compression 6%. The collector adds 3.5 µs. The wrong guess was that waiting parsed batches were most of what it
copies: the gate took only a sixth off its time. Default inlining limits, huge pages and a young generation of up to 96 MB each changed the batched rate by less than the
spread between runs. One run reached 19,000 single writes/s, with that larger young generation; it was not repeated.

## What is left

- Young collections stop the accepting node for 10 to 20% of the time under batches. A batched write allocates about 5 kB, and no line of code more than 8% of that.
- Sockets and HTTP are 45% of a single write. A second thread for them would raise that rate by at most 1.8 times, and would add two thread switches to every
  acknowledgement on nodes that have a fraction of a core. It was not built.
- A cache of committed values could remove part of the RocksDB reads. On the heap, its entries would be promoted and would cause full collections on every
  connected node. It was not built.
