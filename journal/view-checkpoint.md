# Restarting with a long tail

A restart executed every tentative write again: 96 s for 12,000,000 writes, against a target of 30 s, and 7 s for 400,000, against 5 s. The profile was flat
([replay.md](replay.md)). The target allows 2.5 µs a write, and execution with its reads alone takes over 4 µs, so no tuning of the rebuild could reach it.

## Options

| Option | Result |
| --- | --- |
| Rebuild in parallel | Not built. A site node may have one core |
| Rebuild lazily: save the overlay's values, serve from them, and build the access chains in the background | Not built. It needs a checkpoint too, of the overlay, the predictions and the sessions, which are about half of the pages. No commit could be published until the chains are complete, so the 96 s would move to the verdicts |
| Save the pages themselves | Built. The view already lived in numbered pages that spill, so only the few heap fields needed a format |

Three choices keep it small:

- **Shadow paging, not a redo log.** The tentative log is the redo log. A spilled page is already written, so a checkpoint adds only the dirty resident pages. They are marked clean at its start, and the
  slow path that would mark one dirty writes it first. The fast path of a page access is unchanged.
- **One committed position.** A checkpoint on an older prefix would need a rebase that reads every key of the tail from the store. A tail grows only while no commits arrive, so the checkpoint is simply
  deleted when they return. The price is that a restart during the drain executes the rest of the tail, as before.
- **Checksums on load.** Verifying 6 GB at the start would take much of the 30 s. A bad page stops the node when it is read, and the repair deletes only the view.

The logs' indexes shared the view's cache. They are rebuilt by the scan that verifies the log, so they moved to a cache of their own.

## Measurements

`oxbow bench long-tail` on an 8-core virtual machine that runs all 11 nodes and the driver, at `7858d20`. The three nodes of the cut site are killed the moment the backlog is complete, and start together.

| 400,000 writes | Release 0.1.0 | With checkpoints | The same build without them |
| --- | --- | --- | --- |
| Restart, s | 7.0, 6.7, 9.5 | 4.95, 3.98, 3.50 | 10.4 |
| Taking the backlog, s | 14.2, 15.7, 20.4 | 25.8, 23.7, 22.2 | 23.9 |
| Heal, s | 6.2, 6.6, 8.4 | 13.6, 14.4, 16.5 | 16.5 |
| Cut node, peak MB | 325, 330, 315 | 316, 315, 313 | 313 |

The runs alternate. The third of each list and the last column are from a second machine. In one run the nodes restored 350,000 writes, and executed the other 50,000 in 1.9 s on a cold JVM.
With the warehouse workload the restart took 5.25 s, in one run.

**The backlog and the heal are slower than in release 0.1.0, with or without checkpoints.** The machine is CPU-bound and its JVMs are cold. During the heal the five members used 55 to 67 CPU-seconds against 21 to 27: workers
10.1 against 2.6, compilers 10.7 against 5.0, links 5.7 against 2.9, and 3.6 for the write log. That was not followed further.

With 12,000,000 writes, in one run, the three nodes restored 11,410,000 to 11,440,000 and were ready 16 s after the kill; 9 s of that executed the rest. `view/` had 6.2 GB. One of the three views was on a tmpfs for lack of disk, and the page cache was warm.
**That run did not finish:** the 24 GB disk filled up two minutes into the drain, so its history was not checked and its peak memory was not reported. `view/` had grown to 7.6 GB and not shrunk by then, since a file is deleted only with its last page.

One node alone on a 3-core machine took 11,700,000 receipts without a session, each of which gets its own, in batches over HTTP. In release 0.1.0 that ended in collections of 12 s, and a restart of 11 minutes.
In one run it took them in 340 s, with a longest collection of 99 ms and a peak of 1.03 GB resident. It was ready 23 s after a kill, with 10,841,256 writes restored, and the one SKU that was read had the right stock.

### Replay

`oxbow bench replay --tail 400000`, three alternating runs on a busy 32-core machine:

| | Release 0.1.0 | `7858d20` |
| --- | --- | --- |
| `disjoint`, CPU s | 0.87, 0.91, 0.92 | 1.17, 1.13, 1.23 |
| `hot-key`, CPU s | 3.55, 3.53, 3.38 | 3.68, 3.26, 3.73 |
| `hot-key`, staleness s | 3.99, 3.99, 4.23 | 5.07, 6.46, 5.06 |

The slots and checksums are not the cause: `disjoint` took 1.09, 1.16 and 1.12 s just before them, and 1.18, 1.14 and 1.07 s with them, run side by side. The tail has grown from 289 to 338 MB since the release, and a
replay from 3.5 to 5 µs or more, presumably by the holder fields of a reservation. The 2 s target for `hot-key` allows two passes at half a core only if a replay takes 1.25 µs. Nothing new was tried for it.

## Tests

The replay property test restarts from a checkpoint at random, with writes that change pages while it is being written. `PageCheckpointsTest` cuts the power at random operations. In 80 simulator seeds, 2,864 checkpoints restored 26,354 writes
under the textbook oracle. Two minutes of `torture` made 203 and restored 14,995, with no violation.

## Batched acceptance

[site-latency.md](site-latency.md) left a 14% loss unexplained. It was profiled, not bisected: the two builds' ranges overlap (57,200 to 62,900 against 49,300 to 57,500), and a second comparison gave 4%, so a bisection of their 16 commits would need many runs a step.
In 857 samples of the main loop, accepting a write divides into execution 46%, the view and session 26% and validation 24%, and no method has over 5% of the samples itself. 200,000 a second allows 5 µs a write, and it takes 13 or more. That needs validation and
execution off the loop, which was not built.

## When a checkpoint is taken and used

A checkpoint is valid only on the committed prefix that it was taken on. `site.replica.ViewCheckpointer` therefore takes one when no commit has arrived
for 1.5 s, and `replay.checkpoint_writes` writes (65,536), or a sixteenth of the tail if that is more, have arrived since the last one. It deletes the checkpoint when commits
arrive again. A connected site writes none, and **a node that restarts while its tail drains executes the rest of that tail.**

The pages are shadowed: a checkpoint writes those that changed since the previous one to free slots, 16 at a time between requests, and a page that a
write is about to change goes first. Another thread syncs the files and replaces the manifest. Only then are the old slots reused, so the files
hold up to three versions of a page that keeps changing.

| The start finds | Result |
| --- | --- |
| Another committed position, or a log that lacks one of the checkpoint's writes | The view is rebuilt from the log |
| A damaged manifest, one of another format version, or a missing or short page file | The same |
| Later, a page that fails its checksum | The node stops. Its next start deletes `view/` alone, and counts a repair |
