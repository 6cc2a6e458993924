# Power loss on separate machines

**Question.** Killing a process keeps the page cache, so it does not test `fsync`. Does an acknowledged or committed write survive when the machines
drop everything that was not synced?

## Method

Eleven 4-core virtual machines, 3 ms apart, with TLS: five for the commit group, and two groups of three for six sites. A twelfth ran `oxbow bench load`
with the standard workload at 3,000 writes/s. Two sites were cut off for 50 s and built backlogs of 100,000 writes. The build was `1abd4d0`.

A power loss killed all processes of a machine without closing their connections, and discarded the unsynced writes on its data disk. The nodes were started again
about a second later. As a control, a file of 100,000 bytes was written without `fsync` before the second and fourth fault. Afterwards it was empty or absent on all eight machines.

| Second | Loses power | State at that moment | Back after |
| --- | --- | --- | --- |
| 27 | All nodes of three sites, one of them cut off | Batches in flight; a tail of about 7,000 writes | 10-12 s |
| 55 | The same nine nodes | Foreground load; a tail of 101,088 writes | 9-10 s; 15-17 s for the cut site |
| 75 | All five commit nodes | 0.4 s after the cut sites' links returned | 7 s until a leader |
| 106 | All five commit nodes | Foreground load, at about CSN 506,000 | 6 s until a leader |

The times include starting the supervisor and three JVMs on four cores.

## Why resending cannot hide a loss

- The driver keeps no copy of an acknowledged batch write, or of any write once it has its verdict. Losing one leaves a write without a verdict, or a record that differs from the model.
- It keeps a foreground write until its verdict, and counts every acknowledged write that it sends again. That count was **0**.
- A commit that was lost and ordered again would change its CSN. The checker compares all verdicts and committed reads with one sequential run.

## Result

| Checked | Count |
| --- | --- |
| Acknowledged writes, each with exactly one verdict | 588,257 |
| Of those, acknowledged as `single_disk` | 2,775 |
| Verdicts seen again, mostly at another node | 38,475 |
| Reads | 179,315 |
| Final replica digests, equal to the model | 94 |
| Writes lost, or verdicts changed | **0** |

The first check reported four `AlwaysWritable` violations: scanners had waited 15.1 to 15.4 s, against a limit of 15 s. `bench load` does not know of faults that are injected from outside, so
the history lacked the outages. With the six intervals from the power loss to a site's first ready node added from the nodes' logs, the same history has no violation.

## Not covered

One run. The machines drop whole 4 KiB blocks and never tear one; torn and damaged files are tested in the simulator. The commit group lost power before the backlog had reached full rate;
[fleet.md](fleet.md) has the run in which the leader alone did so in mid-storm.
