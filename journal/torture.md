# Torture runs

Two 30-minute runs at commit ef73e342 failed in three ways. Each had 5 sites, `--rate 40` and an 8-core machine: seed 56128276385700 with `--secure`, and seed 161563815205222
with the warehouse workload.

## 420 units of stock that the model lacked

The fault was the driver's. The write log listed every device write once. Eight of them, in two sessions, had committed and had no verdict in the history; their quantities added up to 420.

The first guess was a doubled write from a cloned outbox, and the second a site that answered the final look-up with 404. In fact both sessions had been resent behind a write that got
`outcome_unknown`. A site node goes on after that code, and the client took the later verdicts. The driver's recorder stopped at a batch's first error, and the device then struck those writes off the list
for the final look-up.

The recorder now takes every result. A device also records each verdict that its client reports, so the checker compares that with the nodes' answers.

The histories showed another weakness: a clone takes its original's name, so after a few minutes all eight devices had one name. A reset now restores the device's own.

## Acknowledgements that took 15 to 62 s

Both causes were the product's; see [long-rebases.md](long-rebases.md).

## No verdict for 10.9 s while one member was paused

The pause was a coincidence, and the election after it took 1.7 s. The whole group had been killed 38 s earlier. Its new processes shared the saturated machine, and executed about 400 writes a second.
A write that the probe's site accepted 2.6 s before the pause was ordered behind 2,700 writes of other sites' backlogs, and one a second later behind 4,100. That is the least budget of
512 KiB and one block.

| Option | Assessment |
| --- | --- |
| A lower `admission.min_pipeline_bytes` | Slows a drain; see [cold-keys.md](cold-keys.md). |
| **Also limit the budget to the backlog executed in the last second** | A slow start from one command, with no effect above 0.5 MB/s. In the model of `PipelineBudgetTest`, at one block a second, a live write waits 9.0 s without it and under 3.5 s with it. |

## Checks that could not fail

`observed_holdings` was 0, because the driver recorded no sends or predictions and its workload never reused a reservation's id. `HoldingRaces` now does all three. Its first version only picked, and missed the planted bug
`pick-any-holding-with-the-id`, which today changes only the release's observation. With releases too, a 90-second run reports it three times.

`damage_file` hit `retained-writes/` 59 times in 87. It now chooses a kind of file first.

## Saturation

No rate keeps an 8-core machine from saturating: it was 2% idle with 5 sites at `--rate 40`, and 6% with 4 sites at `--rate 100`. In one sample, compilers of restarted processes took 26% of the CPU time,
and the site nodes' loops, which run and replay the costly batches, 35%. About 50 threads were runnable, so every CPU-bound step took six times as long as on an idle machine.

## No snapshot while flushes were slow

A run with the default 200,000 warehouse records at each site ended in its initial load, after two minutes without a verdict. The two peer sites had fallen out of the 64 KiB log. The first guess was a deadlock,
since no node logged anything in that time; the files showed two transfers that were slow but moving. There were two causes.

For a minute, one site was refused twelve times with "the sender has not reached CSN", each time for a higher one. The sender had reached it, since it had offered it. A snapshot is read from the store, though, and the flush,
whose workers have a low priority, took longer than the 5 s that are meant for a lagging sender. The site then asked the next member, which offered its own latest CSN and needed a new flush.

| Option | Assessment |
| --- | --- |
| Offer the store's CSN, so that no flush is needed | Not built. That CSN may precede the site's own or its subscription, so the wait would still be needed. |
| A longer `snapshot.view_timeout_millis` | Also keeps a site waiting at a sender that really lags. |
| **A sender that has applied the CSN waits another `snapshot.idle_timeout_millis` for its flush** | Chosen. In `SlowFlushSnapshotTest`, with flushes of 10 s, the site had no snapshot after 20 s without it. Flushes of over 35 s still starve it. |

The second cause is not fixed. Torture puts the peers' traffic on their uplinks, and with a backlog every entry is overdue, so all nine links between two sites' nodes are busy. The upload and the snapshot each got
280 kB/s of 2,500, and so did the peer's new entries, which suggests nine copies of each. The set committed 380 writes/s, and installed a snapshot every 25 to 40 s. One sender and one receiver for each pair of sites would
remove the copies; that needs a failover of its own, and was not tried.

## Runs after these fixes

Each had `--sites 4 --rate 40`, and the standard ones `--secure`. Two ran at a time on a 32-core machine that other work kept at a load of 45 to 190. Writes are those that the checker saw, including the initial load.
The table has every run of this series.

| Commit | Workload | Minutes | Seed | Writes | Node and uplink faults | Of them `block_disk`, `damage_file`, `slow_node` | Device faults | Unread pages | Costly writes | Longest verdict gap | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d4442af9 | Standard | 30 | 206248733422422 | 452,049 | 832 | 32, 33, 33 | 3,778 | 9,993 | 7,200 | 6.9 s | Passed |
| d4442af9 | Warehouse, 200,000 records | 30 | 198933312807470 | 881,040 sent, 486,221 with a verdict | 0 | | | | | | Failed in the initial load; see above |
| d94376b3 | Warehouse, 5,000 records | 30 | 126429850625512 | 482,076 | 896 | 38, 37, 39 | 4,176 | 1,163 | 7,200 | 3.5 s | Passed |
| 1c6489d2 | Warehouse, 200,000 records | 20 | 198933312807470 | 1,201,407 | 632 | 28, 28, 27 | 2,976 | 1,297 | 5,400 | 6.1 s | Passed, after an initial load of about 12 minutes |
| 0c94d0b9 | Standard | 30 | 216923152256565 | 458,279 | 904 | 38, 38, 37 | 4,101 | 11,665 | 7,200 | 3.9 s | Passed |
| 0c94d0b9 | Warehouse, 5,000 records | 30 | 163916713910770 | 481,574 | 904 | 39, 39, 38 | 4,230 | 1,175 | 7,200 | 3.0 s | Passed |

The fourth run repeats the failed seed with the fix for slow flushes. The machine was less loaded then, so the evidence for that fix is its test, not this run. After its faults, a peer site had no feed for 40 s while it
fetched an added partition, and the run completed no prefetch. That was not investigated.

The fifth run counted one verdict more than acknowledgements. A roaming scanner's write got `sequence_gap` at two nodes, and the next reply acknowledged its successor. The write had one verdict and one CSN.

## Release 0.4.0

Seed 198933312807470 passed 30 minutes of the warehouse workload with 200,000 records at `56ff7c3d`, on five sites and at a machine load of 100 to 230. It had 2,542,867 writes, and a longest verdict gap of 8.8 s. It completed no prefetch.

## Release 0.7.0

No 30-minute run has passed on this release. Two ran at once at `941e0afc`, beside the test suite, at a machine load of 150 to 210.

Seed 224416103549735, with `--secure`, reported two waits for a verdict, of 14 and 39 s. It failed before its final checks with `site-003 is not ready after 120 s`. After a restore, that site took 131 s to install its snapshot. Whether the load or the product caused that is unknown.

Seed 228476134558997, with `--workload warehouse --records 10000`, failed with 85 violations: 78 of `AlwaysWritable`, 3 of `Progress` (up to 57 s) and 4 of `Convergence`. In those four, a write of the recall workload had no verdict after 180 s, at four of the five sites. The run had three restores. The load may not explain these, and their cause is unknown. The history check of 1,441,503 writes found no lost write and no wrong result.

Both seeds need a run on an idle machine.

## On a machine of its own

**Question.** Two runs with `--secure --sites 4` failed `AlwaysWritable` in their warm-up, on a machine that other jobs overloaded and without the ahead-of-time cache. Does that seed, 200623544001741, pass on 32 idle cores?

It does, at 982da913 with that cache. So does `--workload warehouse --records 10000 --duration 4m`. The default number of records filled the machine's 24 GB of free disk while they loaded.

## The faults and checks of a run

The last site has no faults, and the two before it are peer sites. A site or the commit group has one node fault at a time, which keeps it within the [fault bounds](../docs/reference/guarantees.md#fault-bounds). The logs' retention is tiny, so snapshots happen often.

| Target | Faults |
| --- | --- |
| Uplinks | They are cut, flap, or slow down to 16 kbit/s and a round trip of 10 s |
| Site nodes, commit nodes and witnesses | They are cut off, delayed, throttled, paused, killed or wiped. They restart from an old disk or with a damaged file. Their log syncs block for 15 s |
| The commit group | It loses all five disks while a site is cut off and a witness is down, and is restored. `--restores N` runs only this fault, N times |
| The catalog | A site gains or loses a partition every 8 s |
| Scanners | They repeat 3% of their writes at a random node, and 30 of them roam between sites |
| Devices | Outboxes are reopened, restored, cloned, reset, handed to another principal and carried to another site |
| Other clients | 200 clients leave their pages unread, and others send costly batches |

Counters in the report, such as `snapshots`, `duplicates`, `leader_changes` and `device_faults`, show that these paths ran.

### What fails a run

A run fails on any finding of [the checker](../docs/reference/torture.md#the-checker), and in these cases:

| Subject | The run fails if |
| --- | --- |
| Nodes | A node exits by itself, or is not ready two minutes after a repair |
| Progress | The last site has no verdict for 10 s, except while several members are killed |
| A flapping uplink | A write that no single period can carry does not commit within six periods |
| Outboxes | One reports an acknowledged write as refused, or does not drain |
| Signed writes and local copies | A node accepts an altered batch, or a copy differs from the model |
| Holdings | A pick consumes another reservation than the one that its site saw |
| Recalls | A site that knew of a quarantine claims or ships the pallet, or an earlier shipment is rejected or not listed |
| Reverts | The final records contradict a revert's status, or an acknowledged pick is lost |
| A restore with a gap | An acknowledged receipt is not in effect exactly once |
| Owned partitions | A prediction of site scope differs from its verdict |
| Indexes and watches | A look-up omits the writer's writes, or a watcher's copy matches no prefix of them |
| Reads across partitions | The total of stock that moves between partitions differs, or a site sees a partition that it may not read |
| Choices | `reserve_oldest_pallet` takes another pallet than the oldest |
| Expiry | An expired reservation is not returned exactly once, or is returned after its site picked it |

## Seed 5 with three sites

`torture --sites 3 --rate 15 --duration 200s --seed 5` had failed twice on a busy machine. It was repeated once on four cores of that machine, and once on 16 idle ones.

| Failure | On four cores | On idle cores | Cause |
| --- | --- | --- | --- |
| `AlwaysWritable`, and a recall without a verdict | 101 stalls, and the recall | None | Saturation. The driver's own timers were 1 to 2 s late from the start, and the idle run used 2,335 s of CPU time in about 400 s |
| A restarted member stayed behind | Still behind after 120 s | The run met no such failure | Probably the same. It restarts just before a batch of costly calls, which it must execute with a cold JVM |
| `SerialExecution` and `IdenticalPrefix` | 32 | None, with the corrected checker | The model [did not know the rejection `forbidden`](changed-checks.md#release-080) |
| `Progress`: 180,000 bytes took over 6 periods of 5 s at 256 kbit/s | Failed | **Failed** | [Traffic with the peer site](bug-peer-site-starves-uplink.md) filled the uplink |

That last failure, of `PoorUplinkCheck`, is fixed. It was also the only violation of `--sites 3 --restores 10 --seed 137310318117537`, at 65bb6fb0 on 32 idle cores.

With that fix, seed 5 ran twice on six cores, the second time with a trace of its links. Both runs passed that check in five periods of the six, and their histories had no wrong answer.
In the trace the first period was lost: the upload had not yet measured the slow link, so it went to another member after the cut.

Both runs **failed** as the one on four cores did, with 4 and 13 violations of `AlwaysWritable`, and a recall of site-001 without a verdict after 180 s. That write was sent after about 100 s, and its site's uplink had faults until about 250 s.
In the traced run, the site then uploaded for a second, and next 74 s later, over the same open link. Its backlog probably held the peer site's 600 costly writes, which the saturated members execute slowly. That was not checked.
