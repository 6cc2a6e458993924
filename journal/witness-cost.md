# What the witnesses cost on separate machines

## Questions

On one machine, members and witnesses share a disk and the cores, so it cannot answer these:

1. How much do witnesses add to the heal time and to the live verdict p99, next to the members and 10 ms away? The targets are 5%, and their round trip plus 3 ms.
2. Where does the storm stand with witnesses, before the members' work is redistributed?

The smallest cluster for both has five members of 8 cores, a driver of 8, and three witnesses of 2.

## Method

Commit b2891066, with TLS and default settings. The virtual machines are at least 2 ms apart, a software tunnel takes about a core of each, and their hosts have other tenants.
Each run starts a new group, and every answer was checked, with no violation.

```
oxbow bench commit --workload standard --sites 120 --writes 12000000 --live-sites 180 --live-rate 222 --topology ...
```

## In a storm

The three configurations alternated.

| Witnesses | Heal time, s | Live verdict p50, ms | Its p99, ms | The driver's longest pause, ms |
| --- | --- | --- | --- | --- |
| None | 34.5, 17.8, 22.0 | 271, 131, 127 | 984, 230, 266 | 566, 137, 158 |
| 2 ms away | 20.4, 22.2, 36.6 | 132, 134, 143 | 199, 305, 238 | 108, 220, 127 |
| 10 ms away | 23.1, 17.6, 27.1 | 161, 141, 145 | 324, 231, 358 | 159, 152, 89 |

The medians differ by 1% and 5%, but runs of one configuration differ by up to two times. So these runs cannot show whether the cost is under 5%. They do show that 10 ms do not cap the rate: that configuration had the fastest run.

## Without a storm

One site drains 1,000,000 writes under the same live load (`--sites 1 --writes 1000000 --outage 25s`). The driver paused for at most 11 ms. One run each:

| Witnesses | Live verdict p50, ms | Its p99, ms | Added to the p99, ms | Target |
| --- | --- | --- | --- | --- |
| None | 90.1 | 114.2 | | |
| 2 ms away | 95.0 | 118.9 | 4.7 | 5 |
| 10 ms away | 104.1 | 128.4 | 14.1 | 13 |

The p99 without witnesses is the uplink's round trip plus 64 ms, against a target of 25 ms.

## The storm with witnesses

One run each, with the witnesses 2 ms away and 40,000 live writes/s:

| Workload | Heal time, s | Backlog verdicts/s | Live verdict p99, ms | A member's CPU time, µs a write |
| --- | --- | --- | --- | --- |
| Standard, 48,000,000 writes | 100.7 | 477,000 | 1,693 | 8.2 to 8.9 |
| Warehouse, 6,000,000 writes, `--records 10000`, caches of 256 and 96 MiB | 44.5 | 135,000 | 544 | 27 to 36 |

The targets are 40 s, and 840,000 verdicts/s. The warehouse run flatters the group: its store is small, and the page cache served the reads.

## Against release 0.6.0, on one machine

Three alternating runs on an otherwise idle 32-core virtual machine, of `bench commit --workload standard --sites 30 --writes 3000000 --live-sites 30 --live-rate 222 --outage 2s`:

| Commit | Backlog verdicts/s | Live verdict p99, ms | The members' CPU time, s |
| --- | --- | --- | --- |
| 7ad00afd | 542,000, 566,000, 536,000 | 148, 165, 154 | 129, 123, 125 |
| 7d067051, with three witnesses on the same disk | 520,000, 470,000, 477,000 | 178, 205, 193 | 128, 136, 134 |

The median rate is 12% lower. The witnesses were not separated from the other changes, and the host delayed the two slower runs' processors more than any other's.
