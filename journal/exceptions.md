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

## Not solved

A merged verdict has no reason, and `insufficient_stock` does not know who took the stock. Recording either would add to every such verdict, so the text says only what was unavailable.
