# Peak load on new JVMs

## Problem

On the fleet of 40 sites, sessions waited up to 17 s for an acknowledgement when the load started, which breaks `AlwaysWritable` ([fleet.md](fleet.md)).

**Reproduction.** Six sites with TLS under `oxbow machine`, driven by `bench load` and `bench uplinks`: 18 site nodes on 4 CPUs, twice the fleet's density, since the fleet's machines spent half of
their time on tunnelled traffic. The commit group has 2 CPUs, the driver one and the proxies one. About 12 s after the nodes are ready, 800 writes/s start at once, 533 of them at one site.
With 16 s of load, two runs had worst waits of 25 and 26 s, and 16 and 25 violations.

## Causes

1. **The driver discarded late answers.** It gave up an attempt after 200 ms and sent the write to the next node, doubling the timeout only after each full rotation. The client libraries
   keep the attempt open. Once a site was slower than the timeout, a session made no progress although every node did its work.
2. **Failover multiplied the load, in the libraries too.** With a fixed timeout, every request to a slow site goes to three nodes. The libraries then cancelled the two slower attempts, which closes
   their connections, so the next request paid for two TLS handshakes.
3. **Half of the CPU time went to compilers**: 36% to C2 and 15% to C1 in the first 10 s of load. The busiest node's main loop waited for a CPU three times as long as it ran.
4. **A node cost 6 to 10 CPU-seconds before its first write.** Half was compilation, mostly of the JDK's code that loads classes, verifies jars and links lambdas. Netty loaded Bouncy Castle's provider,
   from signed jars, only to read the node's key: 9% of the samples without its compilation.

**The wrong guess** was that handshakes run in the interpreter. They already ran in BoringSSL, and were 2% of the site machine's time. Moving them off the main loop frees no CPU, so it was not built.

## Each change

Three runs each, with 13 s of load, which caps the first row. Four such set-ups ran side by side on a 32-core virtual machine, with the commit nodes on C1 only. The site CPUs were saturated throughout, so a run
that falls behind stays behind, and the spread is wide.

| Build | Worst acknowledgement, s | Failovers | Site CPU-seconds before the load | All nodes ready, s |
| --- | --- | --- | --- | --- |
| Before | **15.1, 13.8, 15.1** | 1,862; 2,265; 2,669 | 144, 118, 106 | 31, 25, 21 |
| Failover | 7.9, 6.4, 7.6 | 140, 182, 143 | 143, 122, 106 | 30, 25, 21 |
| Failover, key, AOT cache | 7.8, 3.3, 2.4 | 216, 33, 40 | 92, 76, 70 | 20, 13, 12 |
| Failover, priority, one session | 4.8, 2.3, 3.1 | 110, 56, 74 | 135, 106, 97 | 29, 22, 20 |
| **All** | **2.0, 1.0, 5.6** | 40, 31, 186 | 79, 69, 83 | 15, 11, 14 |
| All but the one session | 4.7, 1.3, 4.1 | 177, 21, 195 | 82, 73, 84 | 15, 13, 16 |
| All but the AOT cache | 4.6, 4.1, 7.7 | 117, 90, 243 | 96, 82, 98 | 19, 16, 19 |
| All but the cache's method profiles | 5.9, 3.9, 5.3 | 163, 88, 323 | 74, 60, 76 | 14, 11, 14 |

Only the first row had violations. The first four rows ran together, and so did the last four.

| Change | What it is |
| --- | --- |
| Failover | The driver hedges as the libraries do (`HedgedRequest`). All three take twice the slowest recent acknowledgement as their timeout (`FailoverTimeout`), from the start of the attempt that answered, so a paused node does not raise it. A slower attempt keeps its connection. The two parts were not measured apart, and the libraries' share was not measured under load |
| Key | `IdentityFile` reads a PKCS #8 key with the JDK. The in-memory key store no longer derives a key |
| AOT cache | Trained under load (`AotTraining`). The earlier one, for large local clusters only, had seen no request |
| Priority | The C2 thread of site nodes and of the driver has nice 10. `CompilerThreadPriority` would lower C1 too |
| One session | With autogroup scheduling, each node's `setsid` gave it an equal share, within which alone nice counts. `oxbow machine` no longer calls it. **Its gain is within the spread** |

**At the fleet's density**, three sites on the 4 CPUs with 600 writes/s, three alternating runs on the shared machine: 15.3, 15.2 and 12.8 s before, when the end of the load ended the wait, and
2.6, 2.4 and 2.8 s after, with 0.14 s or less from the sixth second on in the two runs whose timelines were read. The later build also has the sites' time slices. With the driver on four shared CPUs in place of its
one, the worst wait was 1.6, 1.4 and 0.6 s, so about half of what remains is the driver's own cold start.

A killed node cost at most 235 and 279 ms afterwards, and a paused one 231 and 285 ms (`bench steady --sites 3 --secure`, everything on 8 CPUs, two runs). The price of the adaptive timeout: a node that stops right after
a slow acknowledgement costs up to twice that acknowledgement's time, at most 2 s.

## The AOT cache

- It suits one JDK and one class path, in order, and the order of `lib/*` differs between file systems. So it is trained on each machine, and not shipped. Training takes 35 s on 8 CPUs, which is why
  it is a step of the installation and not of a node's start.
- Relocating it to a random address made 41 of its 50 resident MB private. At its default address 22 MB are, and the rest is shared by a machine's nodes. That gives up address randomization for class metadata.

Its cost elsewhere, in three alternating runs. `bench storm --sites 8 --cut-sites 3` had 21 CPUs, and `bench steady --sites 1 --parts capacity` ran beside it on 11:

| | Without | With |
| --- | --- | --- |
| Heal time, s | 5.8, 5.2, 4.9 | 5.1, 4.8, 4.9 |
| Connected sites' CPU-seconds while healing | 17.9, 16.6, 15.2 | 14.3, 13.8, 13.9 |
| Largest connected node, resident MB | 160, 164, 166 | 170, 167, 169 |
| Single writes/s | 9,500; 12,700; 11,900 | 11,500; 11,500; 10,800 |
| Batched writes/s | 60,000; 64,000; 67,000 | 66,000; 68,000; 65,000 |

Without TLS it adds about 5 MB, probably because it holds the TLS classes too. With TLS the total is the same, and a node's private memory falls from 134 to 104 MB ([jvm-options.md](jvm-options.md)).

## Tried and not kept

Single runs of the reproduction, unless more are given.

| Option | Worst acknowledgement |
| --- | --- |
| C1 only, with the old driver | 19 s; 18 violations. Less compilation alone does not end the retries |
| An AOT cache alone, with the old driver | 25 s; 12 violations |
| C1 only, with the new failover | 6.3 s, against 8.5 s with both compilers |
| Three concurrent reads a session in the driver, as in the TypeScript client, in place of eight | 1.8, 1.7 and 2.4 s against 2.4 to 2.8 s, at the fleet's density. It halves the connections, but would make the test milder than the Java client |
| A warm-up: `SkipTier2IfPossible` and `AOTCompileEagerly` compile the cache's hot methods before the load | 3.6 s, against 2.3 and 2.5 s without; 50% more CPU time before the load |

## What is left

At this density the first seconds are short of CPU, in the driver too: its one loop for five sites is busy or runnable all the time, and lags by up to 0.7 s.
The goal of about one second is not reached. A session opens a connection for each concurrent read, so the busiest node holds about 250 after a slow second.
