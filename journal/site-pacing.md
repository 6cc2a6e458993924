# A site's pacing, and where its slowest requests wait

**Problem.** Three classes decided a site's delays, with flags that overrode one another, and few rules had been measured alone. A connected site used 3 to 6 ms of CPU time per write,
where a node that only receives over HTTPS, syncs on two disks and replies needs 0.8 ms. Nobody knew in which stage the slowest requests waited.

## One policy

`PacingPolicy` has one pure function for each decision, and `IntervalTimer` enforces the result. Four flags became one `Demand`. A record of all observations was considered;
most rounds need one or two, and some cost a search of the tail's index, so each function takes its own. The interval between upload blocks stays with the leader, which knows the fleet's load.

## The stages

`SiteTracer` derives the stages from watermarks, so that no write carries a time. Mean ms at the accepting nodes of 4 sites, with all 17 nodes on one 8-core virtual machine, before the change to reads:

| Operation | Stage | `steady`, all | `steady`, slowest 1% | `storm`, all | `storm`, slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Acknowledgement | Accept | 0.25 | 0.6 | 0.4 | 1.3 |
| | Own sync | 0.9 | 1.9 | 2.2 | 7.6 |
| | Second disk, after that | 0.9 | **5.2** | 2.6 | **24.3** |
| Read | Wait for the view | 0.02 | 0.03 | 0.02 | 0.02 |
| | Execute | 0.07 | 0.08 | 0.1 | 0.9 |
| | Wait for two disks | 0.4 | **6.0** | 1.8 | **26.4** |
| Verdict | Until the upload | 0.5 | 1.1 | | |
| | Commit group and 50 ms of WAN | 56.2 | **71.2** | | |
| | Sync, apply, publish | 2.4 | 4.2 | | |

Two other machines were up to four times slower, with the same largest stages.

**Reads** waited for unrelated writes. A read of one record now gets the token of the newest durable view with the same value (`RecentAppends`). The view cannot name a key's last writer during a rebase,
so the accepting node remembers the keys of its last 32 entries, and distrusts them after any replay. The read p99 was 0.66 to 0.73 times the acknowledgement p99 before, and about half afterwards.
Scans still wait.

**Acknowledgements** wait for four wake-ups in sequence: the peer's loop, its log thread, its loop, and the own loop. The guess was that long tasks block those loops. It was wrong: in a drain of
400,000 writes, the accepting node's loop had about 30 tasks over 1.5 ms of CPU time, and none over 4 ms. Young collections took 3 to 4 ms on average. What is left is the wait for a CPU and for the disk.

**Moving work off the loop** was therefore not built. A read executes in 0.07 ms, less than a hand-over to a thread and back. Building and compressing an upload block takes at most 2.2 ms.
TLS was 8% of an earlier profile. Each move would add two wake-ups to a path whose tail consists of wake-ups.

## Each rule alone

Whole runs differed by up to four times between machines and by 30% between minutes, which hid every effect. So each variant ran at one site of a run, beside an unchanged site with the same rate,
and the variants rotated over the sites. Figures are ratios to that site: medians, with the range of the CPU time. This method misses what a site costs its neighbours on a shared disk.
`steady` had 3 or 4 sites with TLS; `storm` had 2 connected and 3 cut sites on 8 cores, where the CPUs limited the drain to about 35 s. No run had a violation.

| Variant | Load; runs | CPU time | Ack p99 | Decision |
| --- | --- | --- | --- | --- |
| No batches for the third node | `steady`; 9 | 1.19 (1.09-1.24) | 0.94 | Rule kept |
| Nodes without clients advance at once | `steady`; 9 | 1.06 (1.02-1.12) | 0.98 | Rule kept |
| Hedge timeout without the sync time | `steady`; 2 | 1.06 (1.04-1.07) | 0.97 | Rule kept |
| Batches go on while replies are late | `steady`; 2 | 0.92 (0.90-0.95) | 0.95, p50 1.07 | Rule kept; too few runs |
| No frame interval for a slow disk | `storm`; 5 | 0.99 (0.96-1.01) | 0.95 | No gain at the site. Kept, since it is meant for a shared disk |
| No frame interval for a backlog | `storm`; 5 | 1.01 (1.00-1.04) | 1.18 | The same |
| No apply interval | `storm`; 5 | 1.03 (1.01-1.09) | 1.03 | Rule kept |
| No rebase interval | `storm`; 5 | 1.04 (0.98-1.06) | 1.09 | Within the noise. Kept for hot keys, which this load has few of |
| No longer rebase interval at unused nodes | `storm`; 5 | 1.04 (0.99-1.05) | 0.86 | The same |
| No short scheduler slices at the site | `steady`; 9 | 0.98 (0.96-1.02) | 0.96, p50 1.05 | Deleted; see the last section |
| | `storm`; 5 | 0.98 (0.90-1.04) | 0.90 | |

The pauses after replays and costly writes, and the compiler's nice value, were not measured again.

## CPU time and memory of a connected site

The profile is flat: no function has over 2%, and half of the accepting node's time is in the kernel. A write runs each piece of code once, with cold caches, so only doing things less often helps.

| Design, in `steady` | CPU time | Cost | Decision |
| --- | --- | --- | --- |
| Transparent huge pages | 0.97; ack p99 0.84-0.92 | 4 MB | Adopted |
| Apply small frames on the main loop, which saves two wake-ups | 1.00 | A store stall would stop the loop | No |
| Upload every 20 ms | 0.83 | Verdict p99 1.13 | No: it misses the verdict target. The leader asks for longer intervals in a large fleet and in a storm |
| Log frames every 40 ms | 0.82 | Verdict p99 1.30 | No |
| Stream verdicts before two disks hold their frame | 0.80 in a prototype | After a power loss during an outage, tokens name commits that no node has | No |

| Design | Peak resident memory; 171 MiB without | Cost |
| --- | --- | --- |
| First compiler only | 151-152 MiB | CPU time 1.11, ack p50 1.30 |
| Young generation of 8 MB | 163-166 MiB | CPU time 1.03 |
| Unpooled network buffers | 165 MiB | CPU time 1.03 |

None was adopted. About 70 MiB are mapped files that a machine's nodes share ([jvm-options.md](jvm-options.md)). The roofline of an acknowledgement is one sync and a round trip, about 0.3 ms.

## A slow uplink

**All three nodes uploaded.** After an outage they connected at about the same time, and none reported a working uplink before its first frame, which on a slow link takes longer than the upload's start.
A node now claims the uplink when a link opens, for at most 1.5 s without progress in each outage. The first version still downloaded twice in some seeds: two claims crossed after both nodes had subscribed,
or the claim expired during a large frame. A node now waits about 200 ms for an earlier peer's claim, and an arriving frame keeps a claim alive; 40 of 40 seeds pass.
In the simulator at 5 Mbit/s (`UplinkSharingTest`), the upload fell from 3.05 to 1.02 times the backlog, and the download by half.

**Verdicts behind other sites' changes.** 1,300 outside moves a second of 1 KB records once delayed verdicts by 12 s at 5 Mbit/s. With heads and bodies they fit the link, and a verdict takes 60 ms in the simulator.
If outside changes exceed the link even so, verdicts still wait. Sending them ahead was rejected: a verdict moves the session's token, so the session's reads would wait instead, and would be refused if the link then failed.

## The clients' failover timeout

It was twice the slowest recent acknowledgement, so a node that stopped right after a slow one cost 2 s. It is now twice the median of the last three: sustained slowness raises it, and two fast answers restore it.
A cold start, for which the growth exists ([cold-start.md](cold-start.md)), was not measured again.

## The storm of 17 sites: a miss and a regression

`bench storm --sites 17 --cut-sites 7 --backlog 400000` on a quiet 32-core machine with one disk. The first two columns alternated, and so did the last two. No run had a violation.

| | 0.1.0 | `be99f41` | `bdddf98` | The same without `TimeSlices` in any process |
| --- | --- | --- | --- | --- |
| Heal, s | 14.8, 10.3, 9.9 | 19.5, 17.7, 17.6 | Timeout on a contended host, 15.5, 15.6 | 16.1, 15.4, 15.6 |
| Ack p50, ms | 6.3, 4.4, 4.8 | 6.1, 6.0, 5.3 | 5.8, 5.1 | 5.4, 5.2, 6.4 |
| Ack p99, ms | 33, 31, 30 | 61, 125, 162 | 225, 639 | 118, 198, 522 |
| Read p50, ms | 3.1, 1.9, 2.2 | 1.3, 1.3, 1.2 | 1.1, 1.1 | 1.0, 1.0, 1.2 |
| Read p99, ms | 23, 20, 22 | 23, 69, 86 | 114, 422 | 44, 115, 303 |
| Bare synced write p99, ms | | | 26, 114 | 18, 23, 72 |
| CPU-seconds of commit nodes | 64, 55, 55 | 148, 137, 134 | 124, 120 | 118, 123, 117 |
| CPU-seconds of cut sites | 147, 110, 111 | 193, 178, 173 | 160, 152 | 164, 154, 155 |

`TimeSlices` made no difference that these runs could show, as in the runs by site, so it is deleted.

The p99 follows the bare disk's, which stalled for up to 234 ms.

**A wrong lead.** By `/proc/PID/io`, site nodes wrote 10.5 GB during a heal. That counter charges a whole folio for each small sync: a log thread that wrote under 1 MB was charged 49 MB.
By the bytes of their write calls, a cut site's threads write no more than in 0.1.0. The device's own counters show about 4.5 GB for all 56 nodes.

**View checkpoints.** Runs of one build on another, slower machine, with the device's counters:

| Settings | Heal, s | Ack p99, ms | Written before the heal, GB | Discarded in the heal, GB |
| --- | --- | --- | --- | --- |
| Defaults; the first on a contended host | 25.2, 19.6 | 78, 62 | 10.5, 10.7 | 5.5, 5.7 |
| No checkpoints | 20.4, 21.1 | 46, 51 | 4.2, 4.3 | 0.8, 0.8 |
| No checkpoints and no retained writes | 18.7 | 45 | 4.3 | 2.6 |

Without checkpoints, a view's pages are deleted before the kernel writes them. With them, the end of the drain freed 5 GB within three seconds, and the longest syncs fell into those seconds.
`PacedExecutor` now spreads those deletions over time. Neither setting explains the heal time. In a drain of one site, the commit nodes' threads took about twice the CPU time of 0.1.0's,
and the largest increase was the optimizing compiler's: 10.1 s against 4.5 s.

## Threads and the longest waits

**Threads.** One event loop serves HTTP, links and all state. Two threads sync the two logs, and one applies frames to RocksDB. Large batches of frames, flushes and compactions run at low priority. A worker
parses large batches, and another thread compresses large upload blocks. The writes that arrive in one turn of the loop share an entry. Long work (replay, a large batch) runs in short slices between requests.
For a large page, the loop only selects a view. `site.request.PageReader` reads it on one worker, and `server.http.PageEncoder` encodes it on another.

**Pacing.** A sync, a store write and a rebase each have a fixed cost, so a node does background work in batches. `PacingPolicy` holds all the rules,
as pure functions of what the node observes. Frames and rebases do not wait while a request or a peer waits for the view.

| Work | When it waits | Longest wait |
| --- | --- | --- |
| Logging frames | The node's syncs take over 1 ms | 25 ms |
| | It uploads a backlog | 200 ms |
| Applying frames | The tail is long | Half of `site.max_rebase_delay_millis` |
| A rebase | The previous one spent long on replays | `site.max_rebase_delay_millis`; four times that without reads or writes |
| Advancing the view | The node has no clients | 150 ms |
| The view | That work has held the loop for 0.8 ms | 1 ms |
| Sending to the third node | No reply has outlasted `site.hedge_delay_millis` plus twice the sync time | 150 ms |
