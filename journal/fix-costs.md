# What the fixes of release 0.3.0 cost

`./oxbow bench storm --sites 17 --cut-sites 7 --backlog 400000` ran alternately on both builds, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Nothing was tuned, and no run had a violation.
Each file `bug-NAME.md` has the cost of its own fix.

| Figure | 0.2.0 (`ffac2f10`) | `924bde89`, with most of the fixes |
| --- | --- | --- |
| Heal time, s | 13.6, 14.3, 14.5 | 29.6, 14.4, 13.5 |
| Acknowledgement p99, ms | 26, 93, 148 | 151, 32, 26 |
| Longest acknowledgement in any phase, ms | 63, 179, 285 | 279, 141, 116 |
| CPU time of the heal, s | 339, 322, 340 | 499, 346, 333 |
| Downloaded bytes for each write | 36.0, 35.4, 35.8 | 39.2, 37.9, 37.5 |
| Time that the processors waited for their host, s | 1, 2, 10 | 1,073, 2, 1 |

The first run of the new build shared its host. Apart from it, only the download differs, by about 6%.

## The waits of the 300-site storm

[That run](fleet.md) had 392 waits of over 15 s for an acknowledgement, which were attributed to its overloaded load drivers. The storm above keeps about 24 of the 32 cores busy while it heals, so it is close to the largest that one machine
carries with processors to spare. Its longest wait was 0.3 s. That does not show that 300 sites have none: the full-size run has not been repeated, and is not a pass.
