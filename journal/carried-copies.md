# A site's first copy on a disk

## Problem

A site has about 7 GB, and uplinks go down to 16 kbit/s. A new site had to download all of it before it served.

## Decision

The copy is the staging log of an interrupted snapshot. A node resumes such a transfer by asking for each range's changes since its CSN, so no node has new code for it.

| Option | Why, or why not |
| --- | --- |
| Start the nodes near headquarters, and carry their data directories | It needs the site's keys there, and the nodes would serve the old state without an uplink |
| A finished store | The same stale start, and a second way to install state |
| **Staged chunks** | The checks of history, tombstone horizon and subscription are the transfer's. A copy that does not fit costs a full download |

The copy leaves out `_system` and the replica set's partition. A member stores some verdicts as references to its write log, which the export would have to resolve.
A copy that lacks a partition is also never complete, so a node cannot install it without asking a sender.

`SiteCopyTest` first expected the three nodes together to receive less than the copy's 215 KB. Each receives 96 KB, nearly all of it the catalog, against 307 KB without a copy.

## Limits

- The output of `import --bulk` has no sites and no history of the fleet, so a copy needs a backup of the running fleet.
- The member that sends the changes scans the site's partitions once, unless its retained changes reach back to the copy.
