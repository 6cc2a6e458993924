# The whole fleet

905 processes on 80 machines; [fleet-warehouse.md](fleet-warehouse.md) has the later runs. Some runs have 125, 95 or 41 processes. The machines are 8-core virtual machines, 3 ms apart, with traffic tunnelled in software.
Their speed differs, and the commit group moved to the less contended ones after run 3. Each run is single, and most contain several changes, so few gains are isolated.

## Every run

| # | Sites, cut | Build or change | Result | Violations |
| --- | --- | --- | --- | --- |
| 1a | 30, 12 | `3ba3fdf` | Healed in 17.3 s; 281,000 verdicts/s; 22 bytes per write | 0 |
| 1b | 30, 12 | Site nodes with C1 only, on other machines | 35.6 s; connected nodes 167 MB in place of 232 | 0 |
| 1c | 30, 12 | Huge pages and a larger young generation, on other machines | 18.0 s; no gain | 0 |
| 2 | 300, 120 | `91d0729` | **17,000 writes/s**, less than the live load. Healed after 360 s, only because that load ended at 150 s | Not checked |
| 3 | 300, 0 | The same, for profiling | Fell to about 15,000 of 40,000 writes/s. Stopped | Not checked |
| 4 | 300, 120 | Live rounds | Holds 40,000 writes/s. The storm drained at 26,000-160,000/s. Stopped after 100 s | Not checked |
| 5 | 300, 120 | Paced live blocks, small sections speculated at once, the key filter | 241 s; the rate fell from 330,000 to 140,000/s. Load ended at 170 s | 0 |
| 6 | 300, 120 | Compaction scheduled after ingestion, at 48 files | **197 s**. Load ended at 175 s | 0 |
| 7 | 300, 120 over 60 s | About `9700c9c`, a 2 GiB cache; leader's power loss, a destroyed machine, 72 snapshots | Worst site 117 s; all healed at 162 s | **23** |
| 8 | 300, 30 flapping | `bc2a5d4`; 210 s at 40,000 writes/s | Verdict p50 110 ms, p99 231 ms | 0 |

No run held the foreground limits. **Not run at this size:** ten minutes of steady load (run 8 is three and a half); a spread storm without faults; an at-once storm with faults; any build after `bc2a5d4`.
In runs 5 and 6 `wire_bytes_per_write` is too low, because the proxies stop counting when the load ends.

## What only showed at scale

**Live commands ran one at a time.** A command was speculated only after earlier commands of its replica sets had been applied. With 30 sites that costs little. With 180, each live command shares a site
with its predecessor, so one worker did everything at 40 µs a write, half of it in store reads. The commands' queue then filled the pipeline budget, and backlog got nothing. The first guess, too many tiny commands, was wrong:
there were only 215 a second. The leader now dispatches the live lane in rounds of up to eight commands with no site in common. That alone took the group from 15,000 to the full 40,000 writes/s.

**Tiny blocks occupied the leader.** A site sent a block every 4 ms if it had a write, so most held one or two. In run 4 the leader's machine spent 30% of its time in the kernel while its workers used 1.3 cores.
Credits now name an interval that bounds the fleet's block rate. It costs latency: up to 20 ms at 300 sites, and 40 ms during a drain. Creating a zstd context for each block was 10% of the workers' time; it is now reused.

**Compaction did not start.** In run 5, members had over 500 table files although level 0's trigger was 96, and store reads took three quarters of the leader's workers. One member compacted normally and was 60% idle.
The suspected cause was that RocksDB looks for a compaction while the ingestion still reserves its key range, and then not again; its source refutes that ([library-review.md](library-review.md)), so the cause is unknown. With a request after each ingestion, and a trigger of 48, two members had 46 and 95
files where they were sampled. The drain still slows as the store grows, from 280,000 to 160,000 backlog writes/s in run 6.
A later experiment gave RocksDB 11.8.1 that run's options and 250 ingestions of three key ranges. Level 0 peaked at 196 and 240 files without the request, paced and unpaced, and at 200 and 238 with it. So the request changes nothing there, and the 500 files were not reproduced.
Those options do let level 0 grow far past its trigger, because a compaction takes only one key range. [compaction.md](compaction.md) found and removed that later, and it is the likeliest cause.

**The checker walked a partition for every scan.** With an index of scanned prefixes, 58 million writes take 6.5 minutes in place of 11. It used 7-10 GB of memory.

## The 23 violations of run 7

All are `ExactlyOneVerdict`: the final audit asked a node for a session's last verdicts again, and got none. Every write had had its verdict once, and all 5,440 replica digests equal the model.
The audit took a failed request for an empty page, and the pattern is that of idle connections to the destroyed machine:

- All 23 are at five nodes of the replaced machine, and are the audit's first requests to each: one at three nodes, all ten at two.
- There are none at its four nodes that scanners prefer, or at the three others of cut sites, which the heal watcher polls. The driver had been using those connections since the fault.

That was a guess from the pattern, since the history did not record why a request failed. It was then reproduced on one machine, with two sites on run 7's build. A pause of 1.5 s made one site's scanners
fail over to its second node and return, which left idle connections there. That node's machine was then killed and restarted empty, behind a relay that kept the old connections silent and reset each at its next use.

| Driver | Old connections | Resets during the audit | Violations |
| --- | --- | --- | --- |
| `9700c9c`, as in run 7 | Silent | Not counted | **10**: all ten sessions that the audit asked that node for. None at the preferred node of the same machine |
| `9700c9c` | Closed at the kill | | 0, so the rebuilt node does have the verdicts |
| `751c691`, which repeats the request | Silent | 24 | 0 |
| `66577aa`, which records each failure | Silent | 55, each in the history as "Connection reset by peer" | 0 |

Two more runs of the last two drivers also had no violation, but did not count resets; the one that recorded failures had none, so it showed nothing.

The first fix was incomplete. In a rehearsal on five small machines, a replaced machine left 105 dead connections to one node, the audit gave up after its 100 attempts, and the run had **1** violation, now with the reset
as its cause. Since `e5070dc` the audit closes a node's idle connections after a failure. In run 11 below, it had one reset at each of ten nodes of the replaced machine, and every repeated request returned the verdicts.
Run 7's own history cannot be examined again for the cause.

## Forty sites, after tuning

The machine time that was left did not allow 905 processes again. These runs have 125, at `e5070dc`, with TLS and default settings: five 8-core commit machines, seven 8-core machines with 17 or 18 site nodes each,
and one 6-core machine for 1,200 sessions at 5,333 writes/s. Each is a single run on a new fleet.

| # | Scenario | Result | Writes checked | Violations |
| --- | --- | --- | --- | --- |
| 9 | 16 cut, at once | 10.2 to 17.8 s; 360,000 verdicts/s. The outage was too short for the last 1% of the backlog, which has 6,349,349 writes | 6,973,787 | 0 |
| 10 | 16 cut, over 60 s | 4.3 to 6.9 s | 7,281,109 | **15** |
| 11 | 16 cut, at once, with faults | 43 to 88 s | 7,385,415 | **82** |
| 12 | 4 flapping, for 600 s | Verdict p99 128 ms, acknowledgement p99 37 ms | 3,536,943 | 0 |
| 13 | Only the warm-up, with 6 load threads in place of 2 | The same stall | 268,053 | **8** |

**A cold fleet stalls when its load starts.** All 105 violations are `AlwaysWritable`: a session waited 15 to 17 s for an acknowledgement, against a limit of 15. In runs 10 and 11 each of these waits began in the first second of
the warm-up, 75 s before the links returned and before any fault. Runs 9 and 12 had the same stall, and stayed just under the limit. No write was lost and no verdict was wrong.
The load goes from nothing to its peak on JVMs that have compiled little, and the site machines are over 90% busy. A request times out after 200 ms, and its session fails over and opens new TLS connections, which adds to the load:
run 13 had 10,839 failovers. The driver itself lagged by 1 to 2 s. In run 11 all nine affected sites were on one of its two event loops, so the first guess was that those loops were the limit. Run 13 refuted that as the whole cause:
with six loops the driver's machine was 96% busy and the stall was as long. How much is the nodes' and how much the driver's was not separated. The limit and the warm-up were left as they are, and the runs were not repeated on that build.

**The site machines bound the storm.** In run 9 the leader's machine was at most 74% busy and the followers' about 40%, while the site machines were 80 to 95% busy. That, and not the commit group, is why acknowledgement p99 reached 745 ms in one second.
The same machines were half busy with the live load alone, half of it in the kernel.

**A small snapshot cost a long time.** In run 11 the commit nodes kept 30 s of log, so all 16 sites returned by snapshot. The leader lost power 4 s after the links returned, and a successor led about 1 s later. A machine with 17 site nodes was destroyed at 7 s,
and its empty replacement started at 48 s; the seven cut sites with a node on it healed at 77 to 88 s. But the other nine took 43 to 84 s, although a snapshot had 20 to 100 KB and one site's logs show it installed within a second. For 30 s no site's tail shrank.
A node of this build replays its whole tail after any snapshot, which is the suspected cause; it was not profiled. The five slowest of the nine each had a node on the same machine.

A storm with truncation on one machine later showed quadratic seeks in the rebase after a snapshot. Removing them took it from 24.7 to 13.1 s; run 15 has that change.

## Twelve sites, after the cold-start fix

Runs 14 and 15 repeat the scenarios of runs 10 and 11 at `7108cc7`, which has the changes in [cold-start.md](cold-start.md). The machine time that was left allowed 41 nodes: five 3-core commit machines, four 4-core machines with
nine site nodes each, and a 3-core machine with two load threads for 360 sessions at 1,600 writes/s. That is 2.25 site nodes a core, against 2.14, and the busiest site has the same 1,067 writes/s. TLS, the schedule and the checker's limits are unchanged.
Each scenario ran once, on new processes with empty data directories and an AOT cache trained on each site machine. **The old build was not run at this size**, so the comparison with runs 10 and 11 is between fleets as well as builds.

Both have `--cut-sites 5 --backlog 400000 --rate 133.33 --load-seconds 15 --warmup-seconds 15 --cut-seconds 60`.

| | Run 14: over 60 s | Run 15: at once, with faults |
| --- | --- | --- |
| Other options | `--spread-seconds 60 --measure-seconds 80` | `--measure-seconds 95`; commit nodes with `log.retention_millis=30000` |
| Seed | 231235668 | 3063431303 |
| Writes checked; replica digests; **violations** | 2,279,753; 183; **0** | 2,304,277; 183; **0** |
| Worst acknowledgement, which is in the warm-up | 2.2 s | 3.1 s |
| Worst lag of the driver | 0.7 s | 1.0 s |
| Failovers in the whole run | 27 | 469 |
| Backlog; bytes per write | 2,008,323; 24 | 2,004,731; 25 |
| Heal time | 4.6 to 5.2 s | 18.4 s; 69 to 70 s at the four sites with a node on the destroyed machine |
| Acknowledgement, read and live verdict p99 while healing | 36, 22, 145 ms | 179, 101, 1,049 ms |
| The same in the worst window | 147, 127, 249 ms | 803, 868, 3,834 ms |
| Windows over the limit | 80 of 102, 34 of 98, 10 of 57 | 99 of 120, 52 of 120, 19 of 70 |
| The three p99 just before the links return | 20, 13, 92 ms | 32, 19, 109 ms |
| Largest node: connected, cut, commit | 188, 358, 1,400 MB | 194, 352, 1,548 MB |
| Site machines busy | 54 to 86% | 71 to 99% during the drain |

**The cold start is short.** The worst wait was 2.2 and 3.1 s, against 15 to 17 s in runs 9 to 13. From the warm-up's seventh second to its end, no acknowledgement took more than 0.14 s.

**The faults of run 15**, in seconds after the links returned:

| Time | Event |
| --- | --- |
| 0 | The log is truncated, so all five sites return by a snapshot of 4 to 14 KB. The 11 surviving nodes log its installation by 0.8 s |
| 4.2 | The leader loses power. Its successor leads at 5.2 s, and the slowest live verdict of the next two seconds takes 2.1 s. The old leader restarts at 8 s and follows at 14 s |
| 7.3 | A machine with one node of each of nine sites is destroyed |
| 18 | Four cut sites have no backlog left. The fifth is not in the timeline, which samples a site's first node, and that one was destroyed. In run 11 no tail shrank for 30 s, and the first site healed at 43 s |
| 48 | The empty replacement starts its nine nodes, without an AOT cache. They are ready at 62 to 68 s, from their peers' snapshots of up to 5.9 MB |
| 64 to 74 | **Live verdicts take up to 4.6 s**, and acknowledgements up to 0.7 s |

The last row was worse for verdicts than the leader's loss. The new machine was 99 to 100% busy for 20 s, and the site with the worst window has its first node there, which its scanners prefer. That they, or the uplink, moved to a node that was ready
but short of CPU is a guess; it was not profiled. The driver recorded 10 refusals that were safe to retry, and two audit requests that were reset and then repeated. The four `late_steps` are those of the two restarted machines.

## The storms of release 0.2.0

Both have 905 nodes, `--cut-sites 120 --backlog 400000`, TLS and default settings. Release 0.1.0 had healed this storm in 156 s, at 341,000 verdicts a second.

| | Run 16 | Run 17 |
| --- | --- | --- |
| Build; seed | abb5e9ee; 2027 | 0c94d0b9; 2028 |
| Seconds of initial load, warm-up, outage and measurement | 30, 30, 90, 190 | 30, 25, 65, 135 |
| Backlog | 48,521,622 | 44,449,851 |
| Heal time; verdicts/s | 154.5 s; 343,000 | 95.1 s; 498,000 |
| Acknowledgement, read and live verdict p99 | 64, 26, 219 ms | 53, 9 and 60 **seconds** |
| The drivers' lag in the heal, p99 | 2 ms | 422 ms |
| Writes checked; violations | 60,865,262; 0 | 53,795,639; **392**, all `AlwaysWritable` |

Run 16 had hints, and gained nothing; [provisional-passes.md](provisional-passes.md) has what changed after it. In run 17 the members were 25 to 30% idle.

**Run 17 was spoiled by a saving.** Its load machines got 3 cores, because the drivers of run 16 had used 1.4 each on average. But a driver needs several while it compiles its code and opens its TLS connections,
and the tunnel takes one. Each entry below is the worst second's acknowledgement p99 and the worst second's lag of that driver's own event loop, in seconds:

| Seconds after the links returned | Driver 1 | Driver 2 | Driver 0 | Driver 8 |
| --- | --- | --- | --- | --- |
| -90 to -75 | 10; 4.6 | 13; 6.2 | 11; 5.3 | 13; 6.6 |
| -45 to -30 | 0.12; 0.05 | 21; 0.45 | 47; 1.9 | 53; 3.9 |
| -15 to 0 | 0.12; 0.04 | 0.08; 0.03 | 0.22; 0.10 | 79; 4.5 |
| 45 to 60 | 0.11; 0.03 | 0.04; 0.02 | 0.07; 0.03 | 88; 0.85 |
| 60 to 75 | 0.11; 0.03 | 0.03; 0.01 | 0.10; 0.04 | 0.20; 0.06 |

Every driver's waits ended when its own lag did, although the drivers' sites share the site machines. The five violations that the report prints are at three sites of driver 0, and all end within 20 ms of one another.

Run 18 repeated one driver's share on the same build, with 8 cores for it: 30 sites on eight new machines, 12 of them cut, and members of 3 cores. The longest sampled wait at the cold start was 1.7 s, the backlog was complete,
and 5,379,607 writes had no violation. It healed in 47 s, bound by its small members. The full fleet was not run again, since the machine time had run out. So the attribution rests on these two observations.

## Data size with release 0.1.0

Five commit nodes on 2 cores each, with a 256 MiB heap, 64 MiB of write-back cache and 64 MiB of store memory. Eight clients loaded records of 1 KB with random keys and contents.
The figures are those of one follower. The operating system's page cache was not limited, so **reads did not wait for a disk**.

| Records | 500,000 | 2,000,000 | 6,000,000 |
| --- | --- | --- | --- |
| Store on disk | 0.52 GB | 2.07 GB | 6.52 GB |
| Peak resident memory | 490 MB | 507 MB | 520 MB |
| Records loaded per second | 13,500 | 14,700 | 14,100 |
| Single write to its verdict: p50, p99 | 15, 47 ms | 13, 35 ms | 10, 28 ms |
| Random read, 6 clients: p50, p99 | 0.4, 8.6 ms | 4.0, 18 ms | 1.4, 9.5 ms |
| Store size over the records' size | 1.03 | 1.03 | 1.08 |
| Bytes written per byte loaded, with both logs | 5.3 | 7.1 | 10.5 |
| Restart after SIGKILL | 5.6 s | 5.4 s | 4.2 s |
| Rebuild from an empty disk | 31 s | 106 s | 342 s |

Memory, load rate and restart time are flat up to 12 times the node's memory. A rebuild is linear. The table's rebuilds predate the download window;
with it, 817 MB took 4.3 to 7.7 s in six runs (105-192 MB/s), with five members on four cores and a round trip of up to 20 ms (`oxbow fault wipe`).

## Open after release 0.1.0

- **No run held the foreground limits.** In run 15 acknowledgements missed theirs even before the links returned. An acknowledgement crosses the 2 to 3 ms network twice, on site machines that are half busy or more. How much of its p99 is the product's was not separated.
- The cold-start fix has run across machines only at 12 sites. The 40-site and 300-site runs predate it; at 300 sites the stall had shown as waits of up to 23 s for verdicts. The first seconds of load still cost up to 3 s.
- Nodes that start together on a replaced machine coincided with live verdicts of up to 4.6 s, for 10 s. A replacement with an AOT cache was not measured.
- At 300 sites, the drain was bound by the members' processors, at 18 µs per write in run 6. In run 5's profile of a follower, workers took 43%, compaction 29%, and the serial stage and sorting 7% each.
  [sustained-load.md](sustained-load.md) measures a later commit group on separate machines, without site nodes.
- In the 300-site runs, live bytes in flight counted against the backlog's budget, which stayed near its 1 MiB minimum because the pipeline's latency was above its 40 ms target. No later run shows whether a slow group still starves backlog at that size.
- Rebuilding a commit member ran at 19 MB/s; [rebuild.md](rebuild.md) has what changed since.
- The data-size runs used the build of run 4, before the key filter, which reads the store's keys in the background after a restart.

## The figures of run 17

The standard workload, with release 0.2.0. Its drivers were overloaded, as described above.

| | Target | Measured | Release 0.1.0, in another run |
| --- | --- | --- | --- |
| Backlog, writes | 48,000,000 | **44,450,000** | 48,000,000 |
| Heal time of the worst site, s | 60 | **95** | **156** |
| Verdicts/s, with the live ones | 840,000 | **498,000** | **341,000** |
| Upload per write, bytes | 40 | 32 | |
| Download per write, bytes | | 84 | |
| Each second's acknowledgement p50 from second 58, when all drivers had caught up, ms | | 9-19 | |
| Its p99, ms | 20 | **67-354** | |
| Each second's live verdict p99 in that time, ms | 150 | **222-475** | |
| A bare TCP round trip's p50 in the heal, ms | | 2.4-2.9 | |
| Its p99, ms | | 9-19 | |
| Largest connected site node, MB | 150 | **214** | |
| Largest cut site node, MB | 400 | 350 | |
| Largest member, MB | Bounded | 8,980 | |
| Writes checked | | 53,795,639 | |
| Lost writes, and wrong verdicts, reads or replicas | 0 | 0 | |
