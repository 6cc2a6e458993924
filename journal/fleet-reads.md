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

The simulator catches the planted bugs `fleet-page-ends-inside-a-generation` with seed 1, `fleet-scan-skips-a-partition` with seed 8, and `fleet-read-ignores-rights` with seed 2.

## Timings on a local cluster

The slower of two runs of `oxbow bench reads`, with 300 partitions, 3,000,000 small records and 1,000 transfers/s. Five members, three witnesses, one site and the Java client shared 16 AMD EPYC CPUs, and the page cache held the store.

| Call | Median | p99 |
| --- | --- | --- |
| `GET /v1/partitions` | 0.9 ms | 1.5 ms |
| A key that one partition has | 2.2 ms | 5.4 ms |
| A key that all have | 2.4 ms | 4.0 ms |
| A scan that finds nothing | 14 ms | 17 ms |
| A range of 10 records in an index | 19 ms | 27 ms |
| A total of 3,000 records in one page | 30 ms | 37 ms |
| The same in pages of 1,000, which pins a view | 99 ms | 131 ms |
| A site's verdict | 7.2 ms | 13.4 ms |
| The same while the leader serves scans of all records | 7.2 ms | 15.8 ms |

The slowest verdict beside scans took 101 ms in that run, and 19 ms in the other.
In both runs together, a scan of all records ran at 654,000 to 726,000 records/s. `export --all-partitions` reached 410,000 to 461,000 with the start of its JVM, and 246,000 on an installation's first call.

## When a pinned view is released

A read that fits one page pins nothing. A longer one pins a view at the member that answers its first page, and all its pages come from that view.

| The view is released | Setting |
| --- | --- |
| 60 s after its last use, or 5 s after the read's last page | `requests.pinned_view_idle_millis`, and a twelfth of it |
| One hour after its first page | `requests.pinned_view_max_age_millis` |
| When the member stops, or installs a checkpoint | |
| When the member has 64 views, and a new read needs one | `requests.max_pinned_views` |

In the last case the member releases a finished read, or else one of the principal or site that has the most. That read must have been idle for 5 s, unless its owner has at least two
more than the new read's. Otherwise the new read gets 429 `overloaded`. The gauge `commit_pinned_views` counts the views.

A page whose view is gone gets 410 `expired`, and so does a page that is sent to another member. The clients therefore ask each of their nodes before they report `expired`.
Then discard the pages that you have, and start again. `export --all-partitions` does so by itself, up to four times, unless it writes to standard output.

## Timings of the mirror

Two runs of [`oxbow bench reads --postgres JDBC_URL`](#timings-on-a-local-cluster), with PostgreSQL 15 (`shared_buffers=1GB`) on the same 16 CPUs. The writes change 3,000,000 small records uniformly.

| Measure | Figure |
| --- | --- |
| First copy | 92,000 and 98,000 records/s |
| Lag under 40,000 writes/s | 74 and 79 ms at the median, and at most 387 ms |
| Catching up after 20 s of that load | 75,000 and 67,000 writes/s, which change 66,000 and 59,000 records/s |
| PostgreSQL's own rate of `COPY` and upsert on one connection | 90,000 and 98,000 records/s |

Each table uses one connection, so one PostgreSQL core bounds its rate.
