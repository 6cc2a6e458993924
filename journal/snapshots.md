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

At first only the last was built. For 2,000,000 records of 60 bytes (14.1 bytes each on the wire), three runs,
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

## End to end: the estimate left out two nodes

`bench snapshot` (1,000,000 records, 5.5 s on the wire) measured 1.74. The estimate above counts one
node, but a site is current when all three are. The other two were offered a snapshot only after the
first had installed it, which put a second scan, copy and installation after the link.

On an idle 32-core machine, with the last two rows alternating:

| Version | Heal, s | Ratio | Second node installs after the first by |
| --- | --- | --- | --- |
| Before (one earlier run) | | 1.74 | |
| Table files written while chunks arrive, and ingested (3b13688) | 8.01, 7.94, 8.38 | 1.45, 1.44, 1.52 | 1.9-2.4 s |
| That, and chunks relayed to the site's other nodes (519fb97) | 6.04, 6.05, 6.10 | 1.10, 1.10, 1.11 | Under 0.04 s |

The foreground limits held in all six runs. The relay costs a little latency, since three nodes now
work at once: acknowledgement p99 went from 5.4-6.1 to 6.0-7.0 ms, and read p99 from 3.5-3.7 to
4.2-4.6 ms.

- The objections to ingestion were both avoidable. Overlapping rounds need no merge if each is
  ingested in turn, and a replaced range is deleted by an ordinary batch before its file. The staging
  log is still the redo log, so no stored format changed.
- A file per batch, which the store already offered, would put about 30 files in level 0, where a
  site's store slows writes at 20. This was reasoned, not measured. The store got a streaming writer.
- The relay holds the last 4 MiB of chunks in memory. Serving peers from the staging log would also
  cover a late one, but the installation deletes that log. A late peer fetches its gaps afterwards.
- Only a transfer from the commit group is relayed. Otherwise two nodes could offer each other a
  transfer that neither has, and refuse the uplink meanwhile.
- Ending a relay with an existing refusal would either discard the peer's staged chunks or close a
  link that acknowledgements need. `WITHDRAWN` does neither. An older node takes it for a refusal.
- A transfer that is resumed after a crash writes its table files during the installation.

## The miss: finding few changes

With 1% of those records changed, the link needs 0.12 s and the scan 0.88-1.17 s. The scan costs about
0.5 µs for each stored record, so the 1.3 target holds only when roughly a tenth of a partition has
changed. An index by version would remove the scan, but doubles the rows that the commit group writes,
and storage CPU is its limit. It was not built. Tombstones do have an index, because otherwise the
routine sweep would scan the whole store; one row holds 8 KiB of keys. The scan was later
replaced by [retained changes](catching-up.md).

## Evidence

`SnapshotFaultTest` passes 3,000 seeds of cuts, sender and subscription changes, sweeps, frames
between attempts, and crashes at random disk operations. Four planted bugs each fail its default 60
seeds: ignoring the tombstone horizon, dropping deletions, not raising the horizon after a full
range, and not redoing an interrupted installation.

With ingestion, `SnapshotFaultTest` passed 1,500 seeds, and with the relay the whole-cluster simulator
passed 200 new ones (910000 on) with 4,039 installations.

Before `TruncatedLogTest`, no test on real processes measured log sizes or interrupted a transfer on
purpose. It runs one scenario with 64 KiB of retention, and a scanner that writes throughout:

| Clause | Observed in one run |
| --- | --- |
| Log disk use levels off on every node | After 1, 2 and 3 MiB of overwrites, the largest Raft log had 100, 79 and 100 KB, feed log 62, 60 and 62 KB, site commit log 150 KB each time, and connected tentative log 34, 52 and 34 KB |
| Writes in flight at the cut | 7 had committed without a verdict at the site; all 637 writes got theirs, in order |
| Writable, with the tail intact | After each fault, new writes were acknowledged, and each node's view had every one exactly once |
| Link cut, death of the sender, crash of the receiver, second truncation | Chunks arrived again after each, and before any node had installed. The cut and the crash resumed from staged chunks |
| Deletions stay deleted | 64 during the outage and 64 during the transfer; all three nodes had exactly the 2,048 expected records |

## The rebase after a snapshot

A snapshot used to replay the whole tail on each of the site's nodes, however little it changed.

| Option | Cost | Used |
| --- | --- | --- |
| Replay everything | An execution for each write | When the subscription or the history changes, since that decides what is deferred |
| Read each key of the tail from the new base, and compare it with the cached value (`BaseComparison`) | A store read for each key | After a full, large or restarted transfer, and when the queue of changes was collapsed |
| The receiver lists the keys of its chunks | Proportional to the snapshot | Up to 1 MiB of keys, if every chunk is incremental |
| Merge cursors over the old and the new store | Proportional to the store | Not built |

The second by itself (`9fd218a` against its parent), alternating on 8 virtual CPUs of a shared machine, with
`bench storm --sites 2 --cut-sites 1 --set log.retention_millis=3000`. No run had a violation.

| | Replay everything | Compare keys |
| --- | --- | --- |
| Heal, s | 12.6, 14.0, 13.3 | 6.5, 6.5, 6.1 |
| Replays | 1,204,000; 1,188,000; 1,205,000 | 18,500; 12,400; 8,800 |
| CPU-seconds of the cut site | 30, 34, 34 | 17, 20, 17 |
| Acknowledgement p99, ms | 64, 48, 43 | 50, 112, 51 |

Two later runs with the key list took 6.7 and 6.8 s, so it gains nothing at this size, where the upload sets the time. It is meant for tails of millions, which were not measured.

The first version of the comparison was wrong. It covered the writes that the tail held when the rebase began, but a write that is appended while
committed ones are removed keeps a key's stale value alive. The property test and the simulator's fixed seeds both found that before it was merged.

## Relays and disk space

The node that receives from the commit group relays each chunk to the nodes of its site that are at
the same position, so all three install together and the uplink carries one copy. If its transfer
stops, they keep their staged chunks, and whichever node gets the uplink next resumes from them. A
node that missed chunks fetches those ranges from a peer that has installed. The last 4 MiB of chunks
stay on offer for 5 s after the installation.

The receiver stages the compressed chunks beside its store. It pauses the transfer, with a
warning, while the free space is below twice their size. Meanwhile it leaves the uplink and the clients to any peer that serves, and no peer waits for its disk.
A receiver leaves a peer whose disk is stalled, and continues from another source.
