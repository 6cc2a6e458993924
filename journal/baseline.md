# The baseline

The baseline is commit `bdb09ae4ec3c`, the first on which the main job ran to the end on real processes. Later versions are measured against it with

```
./oxbow bench storm --sites 12 --cut-sites 5 --backlog 400000
```

so the meaning and the defaults of these options do not change. Each version runs its own load driver and checker.

## Figures

All 41 nodes, the fault proxy and the driver ran on one 32-core AMD EPYC virtual machine with Java 25. The two versions alternated, with a new seed for each run.
The host had other guests: "CPU wait" is the time that the virtual CPUs waited for it over the whole run, and it explains most of the spread.

| Round | Version | CPU wait | Heal | Verdicts/s | Ack p50, p99 | Read p99 | Live verdict p99 | Node CPU while healing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Baseline | 670 s | 25.05 s | 81,293 | 17.7, 249 ms | 136 ms | 991 ms | 568 s |
| 1 | `d8013a7` | 177 s | 13.47 s | 150,014 | 8.0, 34 ms | 22 ms | 311 ms | 306 s |
| 2 | Baseline | 377 s | 21.59 s | 94,096 | 16.8, 114 ms | 72 ms | 610 ms | 521 s |
| 2 | `d8013a7` | 71 s | 12.04 s | 167,550 | 6.6, 23 ms | 16 ms | 250 ms | 279 s |
| 3 | Baseline | 6 s | 16.59 s | 122,040 | 6.3, 38 ms | 27 ms | 363 ms | 446 s |
| 3 | `d8013a7` | 1 s | 9.52 s | 211,659 | 4.4, 20 ms | 14 ms | 334 ms | 239 s |

Each run checked 2.1 to 2.2 million writes and found no violation. None held the foreground limits.

| | Baseline | `d8013a7` |
| --- | --- | --- |
| Median heal time | 21.6 s | 12.0 s |
| Upload per write | 21.3-21.4 bytes | 23.3-23.5 bytes |
| Largest connected site node | 187-191 MB | 156-160 MB |
| Largest cut site node | 331-335 MB | 305-313 MB |
| Largest commit node | 1.6-1.8 GB | 1.1-1.3 GB |

At the baseline the 15 nodes of the cut sites used 54% of the nodes' CPU time, or 40 to 51 µs per backlog write on each node.

## After tuning

The same comparison with `b0313bc`. No run had a violation or held the foreground limits. The median heal time is 6.86 s against 17.15 s, which is 2.5 times as fast.

| Round | Version | CPU wait | Heal | Verdicts/s | Ack p50, p99 | Read p99 | Live verdict p99 | Node CPU while healing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Baseline | 113 s | 20.59 s | 98,579 | 8.4, 51 ms | 38 ms | 573 ms | 524 s |
| 1 | `b0313bc` | 7 s | 7.55 s | 266,309 | 3.8, 25 ms | 20 ms | 200 ms | 158 s |
| 2 | Baseline | 8 s | 17.15 s | 118,058 | 6.7, 37 ms | 27 ms | 492 ms | 461 s |
| 2 | `b0313bc` | 3 s | 6.86 s | 293,017 | 3.9, 25 ms | 18 ms | 201 ms | 152 s |
| 3 | Baseline | 3 s | 16.16 s | 125,195 | 6.6, 44 ms | 30 ms | 696 ms | 448 s |
| 3 | `b0313bc` | 2 s | 6.40 s | 313,881 | 3.7, 52 ms | 34 ms | 261 ms | 143 s |
