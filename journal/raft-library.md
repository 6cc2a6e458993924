# The Raft library

## Problem

The commit group needs Raft that runs in a deterministic simulator, moves over 100 MB/s with five members, bounds its
heap in bytes, commits a small entry in about one sync and one round trip, and fails over in 1-2 s.

## Options

From the prototypes that preceded this code (five nodes, 256 KiB entries, short bursts):

| | MicroRaft 0.9 | Ratis 3.3.1 | SOFAJRaft 1.4.1 |
| --- | --- | --- | --- |
| MB/s | 263-372 | 99-160 | 69-105 |
| Runs in a simulator | Yes | No | No |
| Failover | 2.1-2.6 s | 0.3-2.3 s | 1.1-2.0 s |

Only MicroRaft takes an injected clock, executor and transport. Writing Raft from scratch was considered and not
built: MicroRaft meets the needs with adapters, and its election and log-matching code is already tested.

## What had to be adapted

These come from reading the 0.9 source; the artifact's sources jar equals the `v0.9` tag. They were built together, so
there is no separate measurement of each.

| MicroRaft | Oxbow |
| --- | --- |
| Keeps the log on the heap, with limits in entries. | It gets a placeholder for each command. `EntryLog` has the bytes. Its snapshots are empty markers. |
| Syncs on the Raft thread. | Its flush task is dropped. Followers acknowledge, and the leader counts itself, after a sync on another thread. |
| Has one batch in flight, resends it on a timer, and steps back one entry per round trip on a mismatch. | Its sender is left in backoff for good. `LogSender` pipelines within a byte window and follows the follower's hint. Catch-up from the retained log is the same code. |
| Counts timeouts in whole seconds. | Its clock is scaled, so that one of its seconds is one heartbeat interval. |
| Commits on three of six voters. | The commit index that leaves `RaftCore` is capped at a true majority's synced index. |
| Counts a candidate's own vote after its log has removed it. | Such a member's vote requests are dropped. |
| Learns no term from a refused pre-vote. | A member without a leader takes the term from its peers' reports. |
| Logs and swallows exceptions in handlers. | Disk failures are recorded and thrown again after the call. |

The cost is a dependency on `io.microraft.impl` in `RaftCore`, and `MicroRaftVersionTest` fails on any other version. Run many simulation seeds before
any upgrade.

## Measurements

A throwaway driver ran five members in one JVM on the server's threads and sockets (loopback, no TLS), on one shared
disk, with 256 MiB retention and 6 s per throughput run. **The 32-core machine was overloaded by other work, with a
load average of 48-113**, so these are all the runs, and a quiet machine still has to be measured. Five parallel `dd`
writers with 4 MiB synced writes got 64 and 103 MB/s each at the time of runs 4-6.

| Run | One sync, p50 | 200 B commit p50 / p99 at the leader | p50 at a follower | 256 KiB entries | 1 KiB entries |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.98 ms | 11.1 / 46.8 ms | 12.5 ms | 61 MB/s | 34,000/s |
| 2 | 1.90 ms | 2.4 / 24.7 ms | 3.7 ms | 53 MB/s | 32,000/s |
| 3 | 0.19 ms | 1.4 / 10.4 ms | 1.8 ms | 61 MB/s | 23,000/s |
| 4 | 0.28 ms | 1.7 / 13.4 ms | 2.0 ms | 184 MB/s | 106,000/s |
| 5, on tmpfs | 0.01 ms | 0.7 / 14.5 ms | 0.9 ms | 65 MB/s | 35,000/s |
| 6, heap pre-touched | 0.47 ms | 1.8 / 10.0 ms | 2.3 ms | 103 MB/s | 57,000/s |

Only two runs reached 100 MB/s. Run 5 had no disk and was no faster, which points to the shortage of CPU; no profile
was taken. The live heap of all five was 342-355 MB in every run, of which the caches are 320. Six failovers after
closing the leader took 1.03-1.28 s.

## What went wrong

- **Seeds 151, 355, 493: no progress after a power loss.** The leader's state was ahead of its recovered commit index,
  so it would not describe its checkpoint. The commit index could not advance, because three followers were waiting
  for that checkpoint. A leader now describes any applied index.
- **Seeds 213, 570: a member fetched one checkpoint for ever.** Its source had installed a later checkpoint itself, so
  the source's log no longer continued the one that it served. Resetting the log now discards the outgoing checkpoint.
  Seed 294, a replacement that never finished, was diagnosed much later, on 59938a00 with its fixes reverted. It has the first cause: the leader had
  applied index 34 with a commit index of 32, and three followers waited for its checkpoint. That fix alone makes the seed pass.
- **With a small retention, the log stayed at 108 KB against a limit of 4 KB.** The leader truncated entries that a
  healthy follower was about to receive, and serving a checkpoint then holds the log. The leader now keeps up to 64
  batches for a connected follower. That includes a crashed one until its link times out, so the test now waits for
  that timeout first, and also requires that no checkpoint was fetched.

The seeds are those of the first version of `RandomFaultRun`, which did not stall syncs yet.

Jazzer ran the decoders for 61 s (1,045,135 inputs) without a finding.
