# What a live write costs a site

**Problem.** A site at the fleet's mean rate, 133 writes and 67 reads a second, used 0.88 cores on its three nodes: 6.6 ms per write, where the same
code at full load takes 0.15 ms. In a storm of 24 sites on one machine that is more than the backlogs cost.

Figures are from `oxbow bench steady --sites 4 --rate 300 --parts peak` on 8 virtual CPUs of a shared machine, 15 s after the start, as CPU-seconds
in 12 s from `/proc`. The machine's speed varied by up to three times between runs, so variants ran at different sites of one run. Those sites have
178, 133 and 89 writes a second. Each comparison is one run.

## Profile

It is flat. On the accepting node's main loop, 35% is optimized code, 24% the kernel, 20% profiling code and 19% native code. Parsing a 200-byte message takes
25 µs. The likely cause is that each wake-up starts with cold caches; the machine has no hardware counters to confirm that. A write caused about
11 wake-ups of that loop, 4 of each peer's, and 6 syncs. So the work was on the number of wake-ups, not on instructions.

## Changes

| Change | Gain by itself |
| --- | --- |
| The third node gets batches (`PeerPacer`) | That node: 3.3 before, 1.4 after (the mean of the sites with 178 and 89 writes a second). Its tentative-log thread: 0.42 to 0.11 |
| A node without clients advances its view once a tick, commits first | The second node's main loop: 1.41 to 1.27, by the same interpolation |
| Recent entries and frames stay decoded; one zstd context; with the fewer messages above | The first node's main loop: 3.25 to 3.1, which is within the noise |
| A verdict stream is served from the last frames, without a store iterator | Not measured apart. The iterator was 7% of the first node's main loop |
| The optimizing compiler starts at a quarter of the default counts | During a storm, connected nodes used 21 to 29% less than those of a site with the defaults and a 13% higher rate. That run scaled the first compiler's counts too, which cost up to 4 MB |

**Batches for the third node** give up the choice of the faster of two peers. A reply that has waited for `site.hedge_delay_millis` therefore sends
everything to all peers. The first design lengthened that delay on an overloaded site, to keep the saving. That was the wrong trade: the storm's acknowledgement
p99 rose ([site-heal.md](site-heal.md)). Now, while more than one wait in ten is late, all peers get each write at once, and only frames stay batched. On a shared disk that made the queue longer, and [site-latency.md](site-latency.md) has the present rule.
A failure leaves the third node up to 150 ms behind, so a node also relays everything when it, or its peer, gets a first client.
The longest wait with a killed or paused node was 216 and 215 ms, against 214 and 210 ms before; 200 ms of that is the client's failover timeout.
`site.hedge_delay_millis=0` is the earlier design.

## Tried and not kept

| Option | Result |
| --- | --- |
| Transparent huge pages | No gain beside the site's lower rate, and 7 MB more |
| The client compiler only | 20 MB less and no compiler time; the main loop is as slow as half-compiled code, and 25 to 40% slower in a drain |
| Ten times the default counts for the optimizing compiler, to spread its work | The wrong direction: a third of the compiler time, but 60% more on the main loop |
| No speculative traps | 4 to 7% less CPU in a drain, within the noise |
| Less inlining and fewer loop optimizations | The compiler's time fell by 25 to 50%, and the main loop's rose by about as many seconds |
| A 200 µs scheduler slice (`sched_setattr`) for the main loop and the sync thread | Run-queue wait in a storm was between 20% lower and 35% higher than at the other sites. Not worth a native call |
| The same, with compiler, store and compaction threads at nice 10 | Acknowledgement p99 14.9 ms, against 13.3 ms with the slice alone and 16.5 ms with neither, in single runs |

## Cold start

With 23 nodes on 8 busy virtual CPUs, acknowledgements and verdicts took up to 14 s for the first 20 s of load, and recovered as the code was compiled. Clients failed
over 1,032 times, which multiplies the load on the cold nodes. That resembles the slow start in [fleet.md](fleet.md), but is not shown to be its cause. No wait of that length
was found in the site's uplink logic. Whether the lower compiler thresholds make such a start worse was not measured.

## What is left

- Every live write is still about half a block and half a frame, with two syncs each. A longer block interval would cut that, but the steady verdict p99 is
  already 17 ms above the round trip, of 25 ms allowed.
- Acknowledgement p50 is 1.2 to 2.1 ms against a goal of about 0.7 ms. It is six wake-ups in sequence and one sync.
