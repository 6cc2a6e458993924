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

## What is not explained

The [measurements](../docs/developers/local-copies.md#cost) leave two outliers, and neither has been profiled. The slowest of 200 reads in a new JVM takes 12-21 ms, against a goal of 5 ms.
Beside 20 continuous downloads, a scanner's slowest read at the node takes about 70 ms. Class loading and a collection of the pages' garbage are the first suspects.
