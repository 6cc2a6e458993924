# What the fixes of releases 0.3.0 to 0.5.0 cost

`./oxbow bench storm --sites 17 --cut-sites 7 --backlog 400000` ran alternately on both builds, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Nothing was tuned, and no run had a violation.
Each file `bug-NAME.md` has the cost of its own fix.

| Figure | 0.2.0 (`ffac2f10`) | 0.3.0 (`1ab036b9`) |
| --- | --- | --- |
| Heal time, s | 15.3, 17.0, 13.4 | 17.0, 14.6, 13.8 |
| Acknowledgement p99, ms | 27, 36, 25 | 37, 25, 28 |
| Longest acknowledgement in any phase, ms | 119, 137, 112 | 188, 150, 119 |
| CPU time of the heal, s | 362, 385, 332 | 391, 347, 340 |
| Downloaded bytes for each write | 36.3, 36.5, 35.8 | 38.3, 38.0, 37.8 |
| Time that the processors waited for their host, s | 20, 50, 2 | 62, 10, 1 |

Only the download differs by more than the runs do, by about 5%.

An earlier series, with most of the fixes (`924bde89`), healed in 29.6, 14.4 and 13.5 s, against 13.6, 14.3 and 14.5 s. In its slow run the processors waited 1,073 s for their host, and the longest acknowledgement took 279 ms.

## Release 0.4.0

The same method, in a later series. No run had a violation.

| Figure | 0.2.0 (`ffac2f10`) | 0.4.0 (`1b8c804a`) |
| --- | --- | --- |
| Heal time, s | 24.5, 15.4, 15.0 | 18.7, 14.8, 14.8 |
| Acknowledgement p99, ms | 77, 32, 35 | 35, 29, 30 |
| Longest acknowledgement in the heal, the cut or the backlog's build, ms | 313, 115, 174 | 163, 166, 131 |
| CPU time of the heal, s | 492, 356, 345 | 432, 360, 348 |
| Downloaded bytes for each write | 37.2, 36.0, 35.9 | 39.1, 38.9, 38.5 |
| Time that the processors waited for their host, s | 427, 49, 28 | 61, 3, 25 |

Again only the download differs by more than the runs do, by about 7%.

## Release 0.5.0

The same method, in a third series. No run had a violation.

| Figure | 0.2.0 (`ffac2f10`) | 0.5.0 (`3bf04492`) |
| --- | --- | --- |
| Heal time, s | 16.3, 14.9, 14.4 | 15.8, 15.5, 15.9 |
| Acknowledgement p99, ms | 32, 28, 31 | 28, 29, 35 |
| Longest acknowledgement in the heal, the cut or the backlog's build, ms | 123, 101, 161 | 134, 120, 150 |
| CPU time of the heal, s | 370, 357, 351 | 383, 380, 386 |
| Downloaded bytes for each write | 36.5, 36.2, 36.4 | 39.1, 38.8, 39.0 |
| Time that the processors waited for their host, s | 94, 12, 3 | 6, 7, 9 |

The median CPU time and the download are each about 7% higher, which is more than the runs differ. The heal times overlap.
