# Backups, restores and rebuilds of a large store

## The problem

The only large copy had run at 48 MB/s, which is 12 hours for 2 TB. Nothing showed how far a copy had come, and nothing slowed it for live writes.

**The 48 MB/s were most likely the network's.** On machines of the same kind, [a later download](member-catch-up.md#ten-minutes-down) ran at 30 MB/s while the sender's socket was always full.
On one busy machine the unchanged code, without its rate limit, copied 2.9 GB at 250 MB/s, beside 290 to 600 MB/s for `cp` and `sync`. With the limit of 200 MiB/s it ran at that limit.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The rate | A member times a linearizable read ten times a second. A read that is 40 ms slower than its fastest halves the rate, and any other adds 4% | A fixed limit, which is too low for a fast disk and too high for a busy one. The executor's own delay, which misses a full link |
| The lowest rate | 100 MiB/s, and no pacing without a quorum | Stopping under overload. A rebuild would never end in a fleet that is slow because it lacks that member |
| A sender's reads | Four at a time, sent in order | One, which leaves a cold disk idle between requests. Not measured by itself: the benchmark's files are in the page cache |
| A backup's order | Copy a file, then verify the source from the page cache. Four files at a time, synced every 16 MiB | Verifying first, which read each file unpaced |
| Several senders | One | Members compact independently, so they share no file. A copy by key ranges would be rewritten at the receiver, whose disk and link are no faster than one sender's |
| A day's absence | The write log takes an eighth of the disk | 64 GiB, which last three hours at the 6 MB/s of the warehouse workload |

The first pacer halved twice for one overload, since the next probe began behind the same queue. In `MemberTransfersTest` it settled at 232 of 400 possible MiB/s. It now skips that probe.

## Measurements

```
oxbow bench commit --workload warehouse --direct-reads --body-share 0.5 --sites 1 --live-sites 39 --live-rate 500 --writes 1000 --outage 10s --transfers
```

A store of 4.7 GB and 18,000 live writes/s. All five members, the witnesses and every copy share one disk of a machine with 32 cores. The runs alternated.

| MB/s in three runs | Before | After |
| --- | --- | --- |
| Plain copy | 255, 985, 556 | 598, 629, 1,236 |
| Rebuild | 199, 205, 205 | 545, 446, 677 |
| Backup | 212, 704, 656 | 467, 588, 749 |
| Restore | 677, 1,025, 1,008 | 1,243, 1,308, 1,821 |

| Live verdict p99 in ms, with 50 ms of round trip | Before | After |
| --- | --- | --- |
| No transfer | 1,695, 166, 557 | 243, 134, 103 |
| Plain copy | 772, 1,931, 5,100 | 5,001, 4,379, 822 |
| Rebuild | 105, 428, 1,071 | 201, 2,200, 155 |
| Backup | 132, 186, 273 | 257, 203, 189 |

A rebuild reached 91%, 71% and 55% of its run's plain copy, and a backup 78%, 93% and 61%. The plain copy stalls live writes for seconds, which the paced ones mostly did not.
The backup shows no gain here. The limit of 150 ms was missed in every transfer, and once without any. The cause of the 2,200 ms was not found; the wiped member's deletion and its syncs use the same disk.
A restore is not paced, since its machine serves nothing.

## On five machines

[performance.md](../docs/reference/performance.md#a-large-store) has one run with a disk for each member. There the live p99 stayed near its idle value during a backup and a rebuild, so the 155 to 257 ms above were probably the shared disk's.
From 32 s to 83 s of that run the p99 was about 170 ms, which began before the first kill and ended 5 s into the backup. Its cause was not found. Nor was that of the 1,842 ms at the first kill; the second kill of the same member cost nothing.

The rebuild's download took 44 s, and executing the 44 s of commands that had arrived meanwhile, and the next ones, took 23 s more.

A restart of an idle member took 12 to 20 s on a machine with a load of 75, and 3.3 s on an idle one, with 501,600,000 records in both. The restarted JVM had used 7 s of CPU time by the time it served.

## Limits

- The installation of a day's changes is slower than a full copy. At the measured 325,000 CSNs a second, a day at peak takes three hours.
- A scheduled backup copies everything. Hard links to the previous one would make one damaged file spoil all retained backups.
- A weekly digest pass was not run. Its pace counts each packed run, and needs about 12 comparisons a second at 2 TB. Without any pause a member made 24 to 28, of small records.
  Measuring that showed that [some partitions were never compared](bug-digests-omit-partitions.md). A restart still resumes at a random partition.
