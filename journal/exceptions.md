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

## Retry

A fixed write id for each exception would make a retry idempotent, but only for one principal, and a failed retry could never be repeated. The retry is instead three writes
of a new session: a check that the exception is open, the call that requires it, and the resolution that requires the call. The cost is that a mispredicted retry lists two further entries.

## Not solved

A merged verdict has no reason, and `insufficient_stock` does not know who took the stock. Recording either would add to every such verdict, so the text says only what was unavailable.
