# Catching up in proportion to what was missed

**Problem.** In release 0.1.0, three costs of a return grew with the stored data. A member scanned a site's whole partitions for an incremental
snapshot. A site node behind its peers' 64 MiB of frames made one scan its store, and got a full copy after ten more minutes, when the tombstones
were gone. A new subscription stopped verdicts for its whole transfer. A site could also finish its snapshot behind the log, and start again.

docs/internals/storage.md describes the result, and docs/reference/performance.md has the full tables.

## A site: where the changed keys come from

| Option | Cost | Used |
| --- | --- | --- |
| Scan the partitions | 177 MB read for 10 MB of changes in 200 MB | When the retained changes are gone |
| An index by version in the main store | A second row for every write, and a cold read for each key | Not built |
| Hold the whole log for an absent site | The other sites' traffic too, uncompacted | Only for connected sites and transfers, within a quota |
| Copy what a lagging site lacks before truncation, keyed by record | Nothing while no site lags. 14-15 MB read for the same changes | Chosen |

The retained changes are a RocksDB store of their own, so that they can be deleted whole. Surplus entries are harmless, because the reader filters by
version, and damage only brings the scan back. Nothing depends on the CSNs that members report to each other.

With the store in the page cache, the scan was never the time: both versions take 2.8-3.1 s, of which the link needs 2.6. The gain is in bytes read.

## A site node: frames, not a second store

The members' store of retained changes would have put a second RocksDB into a process that aims at 150 MB. A site's log has only its own traffic, so its nodes just
hold frames for a peer, within a quota. By itself that took the sender's reads from 176-179 MB to 9-16 MB at 200 MB of data. The price is uncompacted frames, and a longer start for a node that
holds many. A site of the warehouse workload got about 90 KB/s of frames at peak, so the 8 GiB limit is about a day; that is extrapolated from 30 s.

Past the quota, tombstones stay for a peer for two to four weeks. Their age is saved hourly. Without that, weekly restarts would keep them for as long as the peer is dead.

**Failed: one sender.** Both peers send a returning node its frames, which made 6.2 MB into as much as 16.8 MB. In `c26698e`, a peer without the feed waited until the returning node had made no progress for
two ticks. It still sent 6.7-10.7 MB in four runs, so it was removed. Probably a starting node is that slow anyway. The receiver would have to choose its sender.

## A new partition beside the feed

A second subscription with its own CSN would need a view over two prefixes. It was not built, because staged chunks may already have different CSNs. So a *prefetch* stages only the ranges
that have none, while frames go on, and an ordinary incremental round finishes the job. For 200 MB at 20 Mbit/s the longest verdict went from 50 s to 0.57-0.68 s, and the transfer from 50 to 51 s.
The median verdict meanwhile is 0.23-0.26 s, since frames queue behind two round trips of chunks.

- Prefetching at only the node with the uplink is not enough. It may publish only what a second disk has, so verdicts would wait for the copy over the LAN. The relay therefore carries the prefetch too.
- The relay used to end with the installation. A peer could miss a short transfer altogether, and then made its source scan everything. The offer now lasts 5 s longer, and a transfer waits up to 0.6 s for peers to get the last frames.
- A prefetch ignores the store's own CSN. Chasing it would never end on a link that drops.
- The first test failed with verdicts after 4 s. The receiver's least window is one chunk, 128 KiB, and the test's link carried 32 KiB/s. On a 1 Mbit/s uplink that queue is a second.

## Retention from the disk

A sixteenth of the disk alone would have cut an 8 GiB disk's log to 512 MiB, so small disks get a quarter, up to the former 16 GiB. At 40,000 writes/s of the warehouse workload the log grew by 2.6 MB/s,
so the 188 GB of a 3 TB disk cover about 20 hours.

## 120 sites at once

Each site took exactly one transfer in every run, and the members sent 4 MB each after reading 13 MB. Heal times were 15.9, 13.6 and 14.7 s from the log, and 16.7, 15.8 and **45.5** s from behind it. A first run by snapshot, of
an earlier build, took 22.9 s.

In the slow run the transfers had ended within 10 s, and the drain then halved its rate. Each member wrote 1,300-1,650 bytes for each write, against 340-1,180 in the other two runs by snapshot and 270-530 from the log.
The cause was not found. One guess is that a 64 MiB log makes the members sweep the replaced bodies of the initial load during the drain, which the other runs never do.

With 12,000,000 writes, the backlog twice stopped for 45 s or more while level 0 had 120-220 files and compaction used one core. That run was abandoned, and the backlog made smaller. [compaction.md](compaction.md) has the cause.

## What still grows

The receivers read and write more in ten times the data: about 1.5 times for a site, and twice for a site node. Changes of random keys overlap every table file, so they start a compaction.

## Evidence

200 new simulator seeds (770000 on) passed with 1,870 prefetches, 215 redirects and 6,993 chunks from retained changes. 150 s of `torture` passed with 17, 5 and 136.
`CatchUpCostTest` and `SiteRetentionTest` assert the bytes, the number of transfers and the bounds on disk use.

## Sizes, rules and limits

**Sizes** follow from the disk. A member with 3 TB keeps 188 GB of log, and at most twice 47 GB more for catching up; a site node keeps up to a sixteenth of its
disk for a peer (`log.catch_up_bytes` in [internal-settings.md](../docs/reference/internal-settings.md)). `log_covered_hours` in a node's status, and the metrics `commit_feed_log_covered_seconds` and
`site_commit_log_covered_seconds`, give the outage that its log currently covers.

**Retained changes.** Members tell each other which CSN each site has acknowledged. Before a member truncates changes that a subscriber lacks, it copies the last version of each
key into the store `retained-changes/`. It deletes a partition from it once no subscriber lags, and the whole store if that is damaged or exceeds the quota.

**One transfer.** A member holds its log after the view of each transfer, and after the CSN of each connected site, within the quota. So the site
continues by frames, however much commits meanwhile.

**The longest log serves.** A member whose log is too short, as after a rebuild, names one that has the site's position. The site tries that one once, and otherwise takes the snapshot.

**A new partition** is staged by all three nodes while frames and verdicts continue (`fetching_partitions` in the status). A short transfer then brings everything to one CSN,
and the partition joins the view. Until then, the node treats it as one that it does not hold.

- Verdicts wait for that last transfer, which has the new partition's changes since the start of the fetch, and for a verification of the staged chunks.
  A change of subscription that also removes a partition stops them for the whole transfer, so apply the two parts separately.
- A site node that is down while its site installs a snapshot makes a peer scan its store. If that snapshot added a partition, the node gets a full copy.
- A site node reads its whole commit log when it starts, including what it holds for a peer. It holds nothing while its free space is below four times `site.disk_reserve_bytes`.
