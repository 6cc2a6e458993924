# Resolving exceptions in bulk

**Problem.** One outage left 3,404 exceptions. The only action deleted one of them, without a note or an undo, and a disconnected site could not show the deletion.

## Where the state lives

| Option | Outcome |
| --- | --- |
| Rewrite the exception record when it is resolved | Not built. It needs a new record format, and each resolution would ship the whole write again, up to 1 MiB |
| A resolution record beside it, put by an ordinary write | Chosen. Exception records keep their bytes, and the tentative view gives a cut site read-your-writes at no cost in code, as it does for device blocks |
| The same, written blindly | The first plan, dropped before it ran. A mistyped CSN would resolve a future exception, and "first resolution stays" needs a read. Sites now report changes of these keys to their view |

`clear_exception` still deletes, because logged commands of 0.1.0 must replay to the same bytes. The resolving procedures return no result: a count would differ
from its prediction whenever two supervisors overlap, and resolving would itself create exceptions.

The leader finds expired resolutions in one view, and its command runs later. The command carries each resolution's value and deletes only if that is unchanged; otherwise
an undo in between would lose an open exception.

## Groups

| Option | Outcome |
| --- | --- |
| Counters and a group id maintained at commit | Not built. It adds a read and a write to each exception on the commit path, and 0.1.0's records would need a migration |
| An index in each node's memory | Not built. It must follow snapshots, restores, rebases and expiry, and costs memory on nodes that nobody looks at |
| Compute them in each request | Chosen. Nothing can go stale. The cost is linear in the list, so the page pauses its polls for 20 times their duration, and the gauge for 50 |

Following `requires` alone would have left the trial outage at over 3,000 groups, because its 2,960 reservations of one SKU were independent writes. Adding the record that the reason names gave 45.

Grouping 100,000 exceptions at a site, with one client writing meanwhile (`site_stalls.py --writes 100000`; one run each, on 32 cores at a load average near 28):

| Entries in a slice | Three groupings | Acknowledgement p50 | p99 |
| --- | --- | --- | --- |
| 200 | 1.0-1.3 s | 8.9 ms | 25 ms |
| 40, chosen | 1.4-1.7 s | 5.3 ms | 19 ms |
| No grouping, in the second run | | 5.2 ms | 16 ms |

The first fleet-wide scan read each set at a later view than the one before. An exception that arrived in an earlier set could then lie below the page's cursor, or below
the `through` of a bulk resolve, without having been shown. A scan now ends at the CSN of its first step.

## Retry

A fixed write id for each exception would make a retry idempotent, but only for one principal, and a failed retry could never be repeated. The retry is instead three writes
of a new session: a check that the exception is open, the call that requires it, and the resolution that requires the call. The cost is that a mispredicted retry lists two further entries.
A trial showed that one of those could be retried as well as the original, which would have run the call twice. A retry's own write is now not retryable.

## Naming the winner

A merged verdict has no reason, and `insufficient_stock` does not know who took the stock. In a trial outage, 3,004 of the 3,005 exceptions that were not dependent writes named no winner.

| Option | Outcome |
| --- | --- |
| The stock record keeps its last takers | Not built. Every reservation pays for it, the losing site's own earlier writes overwrite it, and a taker from last week would be blamed |
| A procedure gives a reason with its alternative | Not built. Hints would have to carry it, and it still cannot know who took stock |
| Store the keys that the write used | Not built. `reserve_oldest_pallet` never reads the pallet that it lost, because the index no longer lists it |
| Search the write log when the entry is shown | Chosen. A write has the CSN that its site had seen, so the record's history between that and the verdict holds exactly the competing writes. Committing pays nothing |

A rejection names its record. For other outcomes the procedure declares it, as a function of the arguments and the predicted result. The last change is not always the cause:
another site's receipt can follow the winner's reservation. The text therefore lists each site that changed the record, and names a winner only if there is one.
The price is that a site needs its uplink for the first showing, and that the answer ends with the log's retention.

## Bulk changes

Each request scans the list from its start, because a group's id depends on the entries before it. With at most 5,000 entries a request, resolving 100,000 took twenty scans.

| Entries in a request (`warehouse_timings.py`, one run each at a load average of 60 to 80) | Resolving 100,000 | Reopening them |
| --- | --- | --- |
| 5,000 | 9.0 s | 7.2 s |
| 50,000, chosen | 3.2 s | 2.4 s |

A cursor would make the cost linear, but not with the filter `group`, which is what the page sends.

## Session guarantees

A site node scanned its list without waiting for the request's token, so a resolution made at one node could look undone at another. The simulator's `ExceptionResolver` checks this now.

## The metric

It was first counted on demand: a scrape reported the last count and started the next. The first scrape then gave NaN, and a rare scrape a stale value. Each node now counts periodically, for at most 2% of a thread.
