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

## Not tried

- One cluster for `BadInputTest` and `JavaClientTest` would save one start.
- Jazzer scans the class path for its hooks in each of five modules, for 3 to 7 s.
- `SimulationTest` takes 85 s under C1, and may be faster under C2.
