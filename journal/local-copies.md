# Local copies on a device

## Problem

Without Wi-Fi a scanner could not read what it had read a moment earlier. A watch has a copy, but its cursor lasts 30 s at one site node, and it shows one view, so a rolled-back value cannot be told from a committed one.

## Options

| Option | Why not, or why |
| --- | --- |
| Follow `/v1/changes` | A site keeps 64 MiB of frames, decodes them on its main loop for each reader, and has no tentative values in them. Not built |
| Scan by version at every poll | Stateless, but each poll examines the whole prefix: 50,000 rows for each device and second. Not built |
| Scan by version once, then follow the watches' changed keys | Chosen. The cursor has both a CSN, which any node understands, and one node's position, which makes later pages cheap |
| A pinned view for the whole scan | It would hold back compaction for as long as the slowest device downloads. Pages instead come from the newest view, and the keys that changed meanwhile follow them |

A scan that loses its node continues at the next, and a second pass from the first one's CSN repairs the earlier pages. Restarting it would never finish on a network that drops more often than a download takes.

## Whose copy it is

One copy for each principal would download 50,000 records at every change of shift. Read rights belong to a site and a partition, not to a user, so all workers who may read the prefix get the same records.
The device therefore keeps one copy and names its reader: the principal whose token a node last accepted for it. The cost is that a worker who signs in offline sees no records until the first contact.
A list of all earlier readers would avoid that, but would show a revoked worker what the next one has fetched.

## Tombstones

A site kept a tombstone for 10 to 20 minutes beyond its log, so a device that was off overnight would have downloaded everything. It now keeps one for one to two days.
The members' 14 days were not taken: procedures scan on the site's main loop, and pass over the tombstones of their range.

## Traps

- After any restore the copy starts again, also after an exact one. A snapshot across histories resets the store's tombstone horizon, so the horizon no longer proves that no deletion is missing.
- Each waiting copy first held one of the Java client's 32 permits, so 32 idle copies delayed every acknowledgement by 3.5 s. A long poll now takes none.
- An idle copy does not sync at each heartbeat. Its reported CSN therefore advances only with a sync, or a crash would lower it.
- A record that is created and deleted between two pages changes nothing on the device, but the cursor must be synced: after a crash, a node between the two CSNs would bring the record back.

## The slowest read

The slowest of 200 reads in a new JVM [took](#timings-of-a-shift-change) 12-21 ms, against a goal of 5 ms. It was the first read, during which 40 classes were loaded.
About half were the read's own. The others were those of the copy's first request, which another thread loaded under the lock that `listPendingWrites` needs.

A small program opened a stored copy of 50,000 records offline, and read 200. Each range spans four or eight runs on 8 cores, alternating with the unchanged code.

| Code | First read | Slowest other read |
| --- | --- | --- |
| Unchanged | 7.7-13.4 ms | 0.7-1.7 ms |
| The opening reads one record | 7.6-9.4 ms | 0.8-4.0 ms |
| It also sends the first request itself | 0.5-1.6 ms | 0.4-1.0 ms |

The opening takes about 40 ms longer. The table of the next section is from before this change.

One outlier has not been profiled: beside 20 continuous downloads, a scanner's slowest read at the node takes about 70 ms.

## Timings of a shift change

A device copies 50,000 pallets, restarts offline, reads 200 of them, queues 100 moves, [changes its worker](../docs/developers/shift-changes.md), and reconnects at another node:

```sh
./oxbow test -Dquick -Ptimings -Dtest='ClientBenchmark#measureShiftChange'
```

Each range spans three rounds, on loopback, on a 32-core machine whose load average was between 50 and 60.

| Step | Java | Node.js 20 | Chromium |
| --- | --- | --- | --- |
| First copy, 5.0 MB | 1.5-4.3 s | 1.1-4.3 s | 1.8-2.5 s |
| Opening the copy in a new process | 0.4-0.8 s | 0.14-0.25 s | 0.10-0.21 s |
| A read, median | 0.11-0.35 ms | 0.04-0.07 ms | 0.2 ms |
| The slowest read | 12-21 ms | 0.7-1.8 ms | 3.3-4.4 ms |
| Sign-out with 100 pending moves | 156-300 ms | 13-38 ms | 6-9 ms |
| Delivering them | 0.2-0.5 s | 0.1-0.3 s | 0.2 s |
| Resuming the copy, 13 KB with all other replies | 0.25-0.8 s | 0.25-0.3 s | 0.3-0.5 s |

While 20 devices download from one node without pause, at about 115 MB/s in all, a scanner's median write there takes 3.3-4.1 ms instead of 2.7-3.8 ms. Its slowest of 3,000 reads takes 66-72 ms instead of 3-5 ms.

## When a copy is downloaded again

A copy resumes at any node that holds the partition, also at another site or at headquarters. It then fetches the records whose version is newer than its own, and the tentative ones.

It fetches all records again, and swaps them in at once, in these cases:

- The node no longer has a deletion that the copy lacks. A site node keeps deletions for at least a day (a fourteenth of `retention.tombstone_millis`), and a commit node for 14 days.
- The node has received a full snapshot since the copy's last refresh.
- The commit group has been restored with a gap, or overridden. After a gap, the application's next read from a node still fails once with [`history_forked`](../docs/developers/clients.md#session-guarantees), unless it restarts first.

A download continues after a failover or a gap in the network, but starts again after a restart of the application.

A site node scans for copies on one thread that serves nothing else. It sends later changes within the [watches' share](../docs/developers/watches.md#rules) of its main loop, and a device fetches at most ten updates a second.
The metrics `site_copy_downloads` and `site_copy_resumptions` count the full and the incremental scans.
