# The storm on five machines

## Question

One machine cannot hold five 8-core members, nor give each a disk of its own. How long does the warehouse storm take on the full-size store, and which stage limits it, before and after each change of the members?

## Method

Five members and a driver on virtual machines of 8 cores, and three witnesses on 2 cores, with TLS and a round trip of 2 ms. A software tunnel takes up to a core of each machine, and the hosts take more, as `steal` in `/proc/stat` shows.
Each member builds the store with `bench store --sites 300 --records 720000`, which gives 237,600,000 records. The run is `bench commit --workload warehouse --sites 120 --live-sites 180 --live-rate 222 --outage 120s`, with direct reads and no scheduled backups.

## Baseline

At bdec79bf, with a backlog of 12,000,000 writes, `--body-share 0.01` (7.5 GiB), and caches of 1,280 and 640 MiB. One run, which was stopped after 336 s of draining, so its answers were not checked.

The group gave 49,000 verdicts/s, of which about 40,000 were live. At that rate the 48,000,000 writes would take about 90 minutes. The live p50 was 1.3 to 2 s, and the p99 about 60 s.
Reads of the store took 3.1 of the 5 cores that a member used. The hosts took 14%, 42%, 5%, 4% and 61% of the five machines' time in one sample of 10 s. The two slowest members fell minutes behind, and a third that was 2,500,000 CSNs behind still fed its sites.
