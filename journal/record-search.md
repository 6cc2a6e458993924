# The dashboard's record search, and one record's part of a write

A supervisor could not find out where a pallet is, or who moved it. The history of a pallet from an import of 1,000 had 131,944 bytes, since it had the whole chunk. With `args=record` it has 479.

## Reducing the arguments

| Option | Result |
| --- | --- |
| Always reduce them | Rejected. A program of 0.6.0 may read the other records of `args` |
| Reduce them in the page | Rejected. Twenty imports would send 2.6 MB to a phone, over a site's uplink |
| Log each write's effects | Rejected. A backlog's effects are coalesced, so those of one write do not exist |
| **The member reduces them for `args=record`** | Chosen. It knows the built-in procedures that list records. The page reduces an order's lines, since those belong to the freight package |

## A history at a site

| Option | Result |
| --- | --- |
| The browser asks a commit node | Rejected. A warehouse's phone may not reach one |
| Forward with the site's rights, as other reads are | Rejected. A site's token would see other sites' principals and arguments in shared partitions, which it could not read before |
| **Forward the bearer token, which must be valid at `hq`** | Chosen. The member verifies it, so a site node gains nothing by itself |

The cost is that a token for one site sees no history. A right to the writes of its own site would suit most supervisors, but it is a new right.

## Searching

An id is seven exact keys, each read with the partition `*`. A prefix scan would allow partial ids, but opens an iterator for each partition, and a short prefix would pin a view.
The keys are read at different CSNs, so the page reads `pallet/ID` before the marker and the handover. Otherwise a pallet that is shipped in between could be in none of them.

A pallet leaves a marker in each partition, which tells the page whose histories to merge. A deleted booking or reservation leaves none, so the user names its partition. A history across all partitions would need one look-up in the log's index for each.
The redirection of a shipment changes only `handover/ID`, so the page lists it only while that record exists.

## Measurements

Chromium at 390 px, 300 partitions of 1,000 pallets, 40 searches each, from the submit event until the elements exist. Eleven nodes and the browser shared the CPUs. The first run was on a machine with a load average of 70, and the second had 8 CPUs of its own.

| Search | First run: median, maximum | Second run |
| --- | --- | --- |
| A pallet at headquarters | 51 ms, 231 ms | 27 ms, 117 ms |
| With its history in two partitions | 72 ms, 262 ms | 37 ms, 146 ms |
| A SKU in 300 partitions | 40 ms, 121 ms | 29 ms, 47 ms |
| A pallet at a site | 94 ms, 146 ms | 49 ms, 104 ms |
| With its history | 109 ms, 175 ms | 57 ms, 123 ms |

A search is seven requests at headquarters, and seven more for each local partition at a site. The site read three partitions, over loopback.
