# Secondary indexes and range reads

## Problem

"What is in bin X?" scanned a partition, and an index that an application kept in its own records went wrong at the first `move_pallet`. A procedure could read only keys that
it computed, so "reserve the oldest pallet of this SKU" could not be written.

## Where entries live

| Option | Verdict |
| --- | --- |
| Each node derives a local index | Not built. Snapshots, the tentative overlay, replay and digests would each need a second mechanism |
| A B-tree whose pages are rows | Not built. Range reads would be point reads, so replay and hints would need no change at all. But each write would rewrite and ship a page, unrelated writes would conflict on it, and `scan` would work only under a declared prefix |
| One hidden row for each entry, written by the executor | Chosen |

A build is a section of a command, not a write: it needs no session or verdict, and leaves the write log readable. The leader lists the keys, so a step needs no range read. That is safe
because it lists them after the registration, and any later record gets its entry from its own write. The cursor is outside the catalog, since each change of the catalog goes to every site and outdates the hints.

No read set holds the catalog, so a tail that predates an index has no entries. Reading an "indexes" record in every write would cost all fleets something. A site instead replays its tail when the
set of indexes changes. During that rebase new writes already run with the new catalog, so a dropped index is refused from the rebase's start, and `lookup` requires the catalog and the published record to agree.

## Phantoms

At a site, the returned rows are ordinary reads, which leaves only rows that appear. An interval tree over keys and positions was not built. The readers of one prefix form a chain in the existing
access table, with their covered ends as outputs, so checkpoints and commits needed nothing new. The price: once a row may have appeared under a prefix, a rebase lists the interval of each later reader of it, though it runs only those with a phantom.

The commit group does not validate range reads. Speculation defers such a write, and it runs in its turn.

Skipping deleted rows is the quadratic part. `LiveKeyCache` keeps a superset of the live keys, so its owners report only keys that may appear. Three wrong guesses, all found on paper:

- A cache for each rebase is enough. It is not: each write of a peer that sorts near the tail's end starts a rebase, which would skip the whole tail's deletions again. The cache therefore outlasts rebases, and remembers the writers around each dropped key.
- The final pass runs once, so its executions and its dropped keys stand. Hints can restart it. Range reads are therefore never reused, and an abandoned pass returns its keys.
- The commit node's cursor is cheap. It passes all of a partition's unflushed changes, so the cache reads ahead. A backlog in which each write reads another prefix paid that pass for each, until [the changes were sorted](bug-duplicates-are-not-charged.md).

The simulator finds each of three planted faults within 8 seeds: no replay for a new index, no test for phantoms, and a commit cache that misses new keys.

## Figures

`indexes.py`, at the commit that added the freight procedures; 11 nodes on one machine with 8 cores. Times in seconds, as acceptance / drain. B is a second machine.

| Tail, pallets | 100,000, 250,000 | Repeated | 400,000, 1,000,000 | The same on B |
| --- | --- | --- | --- | --- |
| Moves without an index | 5.7 / 2.6 | 5.0 / 2.4 | 18.5 / 6.7 | 29.3 / 9.0 |
| Moves with one | 6.6 / 3.5 | 5.4 / 3.5 | 22.0 / 12.8 | 32.9 / 19.3 |
| `reserve_oldest_pallet` | 8.5 / 7.5 | 7.6 / 6.8 | 30.5 / 26.4 | 46.3 / 36.9 |
| With a phantom before all | 8.2 / 18.4 | 8.0 / 20.7 | 33.3 / 72.7 | 45.4 / 106.9 |
| `book_next_slot` | 11.7 / 7.9 | 11.1 / 8.1 | 44.3 / 24.6 | 54.8 / 33.2 |
| Look-up p99 in ms, site / commit node | 2.2 / 2.5 | 2.2 / 2.7 | 1.6 / 2.4 | 4.1 / 5.6 |

Four times the tail takes 3.5 to 4.2 times as long for the reservations. The cache's gain alone was not timed; `LiveKeyCacheTest` counts three examinations for each row of a queue.
Because one index costs 1.3 to 2.1 times the drain, the freight pack does not register `pallets_by_sku` by default.

At b63b327d, on 8 cores of a third machine and at the largest size, the moves took 17.3 / 4.2 s without an index and 20.8 / 8.4 s with one. The reservations took 31.3 / 19.6 s, and 27.8 / 76.5 s with the phantom.
The look-ups' p99 was 1.6 and 2.4 ms. That run was stopped before the bookings had drained.

A storm without indexes (`bench storm --sites 2 --cut-sites 2 --backlog 200000`, alternating, 32 cores), before and after range reads and attributes:

| | Before | After |
| --- | --- | --- |
| Heal, s | 3.16, 3.06, and about 3.4 in a first run that timed out while checking | 3.28, 3.14, 3.11 |
| CPU, s | 56.5, 52.3 | 59.4, 55.0, 55.6 |

The ranges overlap, and so few runs cannot exclude a loss of a few percent. The indexes' own commit is in both columns; without an index it adds one test of an empty list to a write.

`book_next_slot` needs no range read: the docks are listed, and a day's bookings are one record. It needed `first_gap`, because an expression has no variable that changes in a loop.

## Entries and builds

An *entry* is a hidden row in its record's partition. A write stores it together with the record. Entries count against none of a procedure's limits, and no scan, export or change feed shows them.

- The commit group builds or drops one index at a time, in steps of 1,000 records. Writes go on meanwhile, and a new leader continues the work.
- A site replays its whole tail once when it learns of a new or dropped index.
- A write to a [large record](../docs/internals/storage.md#large-records) from before the registration may have to read the record's body. A write that would read over 32 MiB is rejected with `limit_exceeded`, so import replacements of such records in smaller files.

## Timings on a local cluster

`tools/bench/scripts/indexes.py` times each call on a local cluster with 1,000,000 pallets, and checks the answers; `--pallets` and `--tail` give other sizes. These figures are of one run,
in which all 11 nodes shared 8 AMD EPYC cores, so they are bound by the CPU. [interfaces.md](interfaces.md#searches-and-exceptions) has single calls on smaller inputs.

| Call | Time |
| --- | --- |
| `index register` | 15.9 s |
| `index drop` | 17.6 s |
| Look-up of 10 records at a site, p99 | 1.6 ms |
| The same at a commit node | 2.4 ms |

A cut site accepts a tail of 400,000 writes. Its drain lasts from the healing of the link to the last verdict.

| Tail | Acceptance | Drain |
| --- | --- | --- |
| `move_pallet` without an index | 17.3 s | 4.2 s |
| The same with an index on `location` | 20.8 s | 8.4 s |
| `reserve_oldest_pallet`, all of one SKU | 31.3 s | 19.6 s |
| The same, and an older pallet then changes every result | 27.8 s | 76.5 s |

A write that changes an indexed field stores three rows in place of one, so **one index doubles the time of a drain of such writes**. The commit group runs a write
with a range read on its serial loop, and uses no hint for its block. That took at most 49 µs a write above, so such writes should not be the bulk of a fleet's backlog.
