# Rebuilding a commit member

The data-size runs in [fleet.md](fleet.md) rebuilt a member at 19 MB/s, which is 30 hours for 2 TB, and the Raft log had to be sized to cover that time.

## A window of chunks

The receiver asked for one 1 MiB chunk at a time, and synced each file on the same thread. It now keeps 32 chunks in flight, and syncs and verifies
on another thread. Chunks are taken only in order, so a file's progress is one offset, and a loss repeats the window. Requests are repeated only when
no byte has arrived for a leader timeout; the old timer would have sent a 32 MiB window again every second on a slow link.

Five members on four cores of a busy 32-core virtual machine, with one disk, no TLS, and 817 MB of table files (200,000 imported records of 4 KB,
`consensus.retention_bytes` 32 MiB). The time is from the `fetching_checkpoint` phase to readiness after `oxbow fault wipe`. The builds alternated.
The new one also verifies what it fetched. The window and the second thread were not measured apart.

| Round trip | d8013a7, MB/s | With the window, MB/s |
| --- | --- | --- |
| Loopback | 149, 103, 76 | 105, 137, 128 |
| `oxbow fault delay NODE 20ms` | 35, 34, 33 | 192, 163, 142 |

So the window removes the dependence on the round trip, and shows no gain without one. The delayed run came second in each cluster start, on a warm sender, which
may be why it is the faster one. The limit is `consensus.checkpoint_bytes_per_second`, 210 MB/s. The 19 MB/s were not reproduced with the old build,
and the runs that measured them were not repeated, so they may have had another cause as well.

## Every member retains the log

Only the sender held its log back, and only until 60 s after the last chunk. A change of leader, or a backlog of more than 60 s, sent the member back to
the start. Its reports now name the entry that it needs, and every member keeps it until the member has reached the commit index. The bound is the
disk's free space, so a member that never catches up cannot stop the others. This is also what lets a follower be the sender.

## A checkpoint in place of a long log

An empty member executed the whole log if nothing had been truncated yet: 103 s after 805 s of `torture`. A member that returns more than 1,024
entries behind now fetches a checkpoint if its own state is below 16 KiB for each missing entry. Its own size is the right one to compare: what the
sender has beyond it would have to be produced by executing the entries.

The first version decided at every request. Followers that merely lagged in a burst then fetched checkpoints, which two tests showed. It now decides
only when a probe is rejected, that is after an absence.

## Heartbeats on slow links

With 100 kB/s links and 500 kB commands, nothing committed in 30 s of simulated time. Smaller batches would not help, since one command can be 16 MiB,
and a second link for heartbeats needs a new channel. A follower now counts the arriving bytes as a heartbeat and repeats its last acknowledgement.
A read index still waits behind the batches of that link.
