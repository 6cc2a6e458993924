# The test suite on two cores

## Problem

`./oxbow test` must pass within 15 minutes on two cores, and was estimated at 18 to 23. Both cores are busy 86% of the time, so only less CPU work helps.

All times are from two pinned cores of a 32-core virtual machine whose other cores were busy (load average 30 to 80). The same test class varied by 30% between runs,
so small differences mean nothing. The original suite has no valid time: other work shared its two cores during the attempt.

## Changes

| Change | Measured |
| --- | --- |
| Modules in parallel (`-T 1C`); C1 and the serial collector in test JVMs | Everything before the system tests takes 292 to 322 s. The two were not separated |
| One static class-data archive for the system tests' JVMs, trained on the first cluster | One start of eight nodes: 20.2 to 10.8 s. The system tests: 447 to 407 s |
| Without huge pages, with a young generation of 32 MB and C1 in every JVM of the system tests | Nine test classes: 468 to 418 s, of which 29 s in the storm test, whose nodes had used C2 |

The whole suite took 11 min 41 s after the second change. With two more test classes and a larger default cache it then took 15 min 35 s, before the third change. With it, a fresh clone of `b0313bc` passed in 12 min 41 s.

A cluster's start is flat: class loading, C1, page faults. Raising the compile thresholds fivefold made commit nodes slower.
No system test runs a node with the optimizing compiler now. `-Dtest.process.overrides=` restores the nodes' own options, and `oxbow torture` and the benchmarks use them.

## Release 0.2.0: the limit is missed

The suite grew to 1,630 tests, and took 37 minutes on two cores. It needs about 3,200 CPU-seconds, and two cores have 1,800 in 15 minutes. Sampling every process and thread from `/proc` gave:

| Processes | CPU-seconds |
| --- | --- |
| The test JVMs, of which the simulator's is over half | 1,145 |
| 106 commit nodes | 877 |
| 87 site nodes | 457 |
| Maven, with Error Prone and the formatter | 300 |
| Proxies, clients, Node.js and Chromium | About 400 |

A commit node's profile is flat. Compiling the freight procedures is 8%, C1 is 18%, and most of the rest is heartbeats and ticks in code that is still cold: five idle members use 0.4 cores.

Each comparison below is one run of each variant, at the same time, at a load average of 40 to 200.

| Change | Measured | Kept |
| --- | --- | --- |
| Maven: a heap of 1 GB from the start, half of it young, with huge pages and compact headers | Compilation and static checks: 316 to 293 CPU-s | Yes |
| Maven: also a code cache of 200 MB, in place of C1's 48 MB, and earlier tenuring | 293 to 251 CPU-s | Yes |
| Maven with C2 | 345 CPU-s, against 260 with C1 | No |
| `-XX:+AOTClassLinking` for the class archive | User time of a cluster's start: 27.3 to 23.1 s. System time rose from 6.5 to 10.7 s in that run, so the gain is uncertain | Yes |
| Also the serial collector and no bytecode verification in commit nodes | 23.0 s user and 4.0 s system | No: no test would run a node with its real collector |
| Lincheck's test alone in its JVM | Its threads spin until both run. Beside three other classes on two cores it took 168 s | Yes |
| One cluster for both tests of `CrashRecoveryTest` | One start fewer, about 30 CPU-s | Yes |
| C2 for the tests of `core/replay` | 58 to 37 CPU-s | Yes |
| C2 for the tests of `node/commit` | 198 against 199 CPU-s: compiling costs what it saves | No |
| The simulator's tests with their whole heap from the start | Collections stayed at 13% of the JVM's time | No |

With these changes, two runs on two cores took 33 and 39 minutes, as the load differed, and 3,200 and 3,230 CPU-seconds. The run of 37 minutes had used 3,240 for 1,424 tests,
so the changes only paid for the tests that were added since. Only fewer seeds, fewer clusters or slower heartbeats would reach 15 minutes, and each of those checks less or checks another system.

`LongTailTest` compared two heap sizes in the JVM that all simulated tests share, and failed when 660 KB were freed between the two. Running alone did not prevent that, so it now measures in a new JVM.

## Not tried

- One cluster for `BadInputTest` and `JavaClientTest`, and one for the two conformance classes, would save two starts.
- Jazzer scans the class path for its hooks in each of five modules, for 3 to 7 s.
- The system tests use about four fifths of the two cores. Running the simulator's tests beside them would use the rest, but could starve the nodes' heartbeats.

## Durations on a busy machine

The suite is bound by CPU time, of which it needs about 50 minutes. Each figure is one run from a fresh clone, with the dependencies already downloaded, on a 32-core AMD EPYC virtual machine that also ran other jobs.

| Cores | The machine's load average | Duration |
| --- | --- | --- |
| 32 | 25 to 100 | 9 min |
| 32 | 100 to 200 | 17 min |
| 2, with `taskset -c 30,31` | 25 to 100 | 33 min |
| 2, with `taskset -c 30,31` | 100 to 200 | 39 min |

On two cores, the system tests take half of the time. An idle machine has not been measured.
