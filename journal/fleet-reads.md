# Reads across partitions, their change feed, and the mirror

With 300 partitions a stock report took 301 requests, and transfers between them made every total wrong.

## The view

| Option | Result |
| --- | --- |
| Pin the latest state, which is the cache over a snapshot of the store | Rejected unbuilt. It keeps evicted cache segments on the heap, up to 1 GiB for each view |
| Pin through a command in the Raft log, so that every member has the view | Rejected unbuilt. It survives a member's death, but each read then flushes five members |
| Always pin a snapshot of the store | Rejected unbuilt. The store is up to 5 s old, so even a look-up of one key would need a flush |
| **Read the first page from the latest state, and pin a snapshot only if more follows** | Chosen. A key takes 2 ms and pins nothing. A longer read repeats its first page after a flush |

A forced flush makes a small generation, which a drain cannot afford often. So the pause after one is nine times its duration. That pause is most of the 99 ms of a paged total, against 30 ms in one page,
since the benchmark starts such reads back to back. The cost of pinning during a heal has not been measured.

The catalog does not list every partition: a retired site's records stay. Searching the store takes a seek for each partition, 18 ms for 300. `PartitionDirectory` therefore searches once, and adds the names that the feed log receives.

Only one member has a view. Forwarding a page between members would need a new link. The clients ask each node instead, which costs a round trip after a failover, and does not work behind a load balancer without affinity.

## The feed

A generation keeps the last version of each key, so all partitions are at one CSN only at its end, or at the latest applied state. The feed reads these two directly, and so never uses the feed loop.
One generation of a heal has up to 256 MiB, which no page can hold. Answering `expired` would make a mirror copy the whole store after each heal. Parts are opt-in, since a consumer that ignored `next_part` would apply half a commit.

## The mirror

- Its copy uses no pinned view. At 92,000 records/s a real fleet's copy takes five hours, and the death of one member would restart it. It merges unpinned scans with the feed instead.
- Rows go by binary `COPY` into a temporary table. One message then compares and moves the cursor, upserts, deletes and commits, so no row lock spans a wait.
- A socket timeout does not end a blocked write, so a timer aborts the connection.
- The first copy writes each row twice, and is no faster than an upsert. A direct `COPY` into an empty table would be faster, but holds its locks for the whole copy.

## Measurements

`oxbow bench reads` on 16 CPUs of a busy machine, one run for each column. The first run had no transfers: its partitions belonged to no site, so every transfer was refused, and every total was trivially right. The benchmark now fails if none commits.

| | First run | Second run | Change between them |
| --- | --- | --- | --- |
| Scan, records/s | 411,000 to 428,000 | 684,000 to 726,000 | The client requests the next page before it parses one |
| Export, records/s | 282,000 to 310,000 | 250,000 to 461,000 | The same |
| A scan that finds nothing | 18.1 ms | 11.8 ms | `StoredView` opens no iterator over bodies for a range that precedes them |
| An index range of 10 | 22.9 ms | 16.5 ms | The same |

A scan or look-up still opens one RocksDB iterator for each partition, at about 40 µs.

The second run checked 1,914 totals through the API, 2,284 from the feed and 1,088 at different CSNs in the mirror, across six kills of a member, six of the mirror and one restore. All were equal.
One feed cursor expired, probably because the other members start from the founder's checkpoint after a restore, so that their logs start later than its log. The clients now ask every member before they report `expired`.

A third run, with the export's syncs overlapped, gave 654,000 to 679,000 records/s for scans and 246,000 to 447,000 for exports, so that change gained nothing. Its 1,925, 2,188 and 1,021 totals were equal, and no cursor expired.
One verdict beside its scans took 101 ms, and the cause is unknown; the p99 rose from 13.4 to 15.8 ms.

The export misses 500,000 records/s. One read is sequential, since each page names the next, and a member reads a page and then encodes it before the client can ask again. A client that parses nothing
waited 25 ms for each page of 10,000 on a loaded machine, about as long as the export did there. A member that reads the next page while it encodes one would shorten that.

The simulator catches the planted bugs `fleet-page-ends-inside-a-generation` with seed 1, and `fleet-scan-skips-a-partition` with seed 8.
