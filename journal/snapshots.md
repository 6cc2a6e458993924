# Snapshot transfer

**Problem.** A site behind the truncation point needs current state over a 20 Mbit/s, 50 ms link that
may drop every few seconds, within 1.3 times the transfer time of its changed records. Senders and
the receiver may crash, and the site serves throughout.

Figures come from throwaway programs on a shared 32-core virtual machine (ext4, load average about
5), unless they are marked as calculated.

## Pull one chunk at a time, or stream

The first protocol draft had the receiver ask for the chunk after a key. The next key is known only
from the reply, so one chunk is in flight. Calculated: a 30 KB chunk takes 12 ms to send and 50 ms to
ask for, which is 5 times the transfer time. Reaching 1.3 would take 420 KB compressed chunks, and
each cut would waste one. That draft was never built.

Now one request lists all ranges, and the sender streams them against credit. A fixed window suits
one bandwidth only: 512 KB queues 0.2 s at 20 Mbit/s and 4 s at 1 Mbit/s. The window is therefore what
arrived in the last two round trips. In the simulator, 10 MB of incompressible records over that link
take under 1.1 times the transmission time, with under half a second of data in flight
(`SnapshotTransferTest.fillsALongLinkWithAShortQueue`; virtual time, so no CPU cost).

## Finishing on a link that keeps dropping

Ranges fetched at different CSNs are brought to one by a further incremental round. By itself that
does not terminate: each reconnection pins a newer view, and the last round has to fit in one
connection. Two rules fix it. The sender keeps an interrupted round's view for 30 s and reuses it for
a request at exactly its CSN. The receiver ignores the newer CSN of a repeated offer once it has
staged something. A test rewrites every record between 600 ms connections and still finishes.
A receiver that changes sender on every attempt does not get this benefit.

The opposite trap: chunks staged from headquarters can be ahead of the only peer in reach, and a node
with an empty disk would then never become ready. When a sender reports that it is behind, the
receiver discards such chunks.

## Installing

| Option | Verdict |
| --- | --- |
| Build a second store and swap directories | Copies everything for an incremental transfer, and open views need the old store. |
| One write batch | Memory grows with the snapshot. |
| Ingest table files | Atomic, but overlapping rounds must be merged first, and the Java writer has no range deletion. |
| Redo from the staging log, with a marker in the store | Chosen. Views keep the snapshot from before the marker. |

Only the last was built. For 2,000,000 records of 60 bytes (14.1 bytes each on the wire), three runs,
the last two with C1 only as on a site node:

| Step | Seconds |
| --- | --- |
| Link at 20 Mbit/s (calculated) | 11.3 |
| Scan and compress, overlapping the link | 2.75, 3.10, 1.78 |
| Check and stage, overlapping the link | 1.02, 0.95, 0.63 |
| Install, after the link | 2.57, 2.28, 2.61 |

That adds up to 1.20-1.23 times the transfer time, with a whole core for the installation. It is not
an end-to-end measurement. Ingestion costs 0.55-0.73 µs a record against 1.1-1.3 µs here, so it is the
next step if a site's share of a core makes installation too slow.

## The miss: finding few changes

With 1% of those records changed, the link needs 0.12 s and the scan 0.88-1.17 s. The scan costs about
0.5 µs for each stored record, so the 1.3 target holds only when roughly a tenth of a partition has
changed. An index by version would remove the scan, but doubles the rows that the commit group writes,
and storage CPU is its limit. It was not built. Tombstones do have an index, because otherwise the
routine sweep would scan the whole store; one row holds 8 KiB of keys.

## Evidence

`SnapshotFaultTest` passes 3,000 seeds of cuts, sender and subscription changes, sweeps, frames
between attempts, and crashes at random disk operations. Four planted bugs each fail its default 60
seeds: ignoring the tombstone horizon, dropping deletions, not raising the horizon after a full
range, and not redoing an interrupted installation.
