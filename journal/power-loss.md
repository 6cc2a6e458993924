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

## Repeated with the new log sync

Logs now write each group with `O_DSYNC`, and their sync mark lags, so the test was repeated at `4ed52f0`. It used the same number and size of machines, TLS, and 3,000 writes/s, for 300 s.
Two sites were cut off from second 30 to 90, and built backlogs of 100,000 writes. The control file was appended to without `fsync` five times a second. It was empty after every power loss, on every machine.

| Second | Loses power | State at that moment | Back after |
| --- | --- | --- | --- |
| 45, 65 | All nodes of three sites, then of the other three | One site of each three is cut off, with a tail of over 100,000 writes | 7-8 s; 9-11 s for the cut sites |
| 91 | All five commit nodes | Mid-storm: about 100,000 of the 215,000 backlog writes had no verdict yet | 7 s until a leader |
| 131, 181, 231 | All nodes of three sites | Foreground load | 6-8 s |
| 156, 206, 253 | All five commit nodes | Foreground load | 7-8 s until a leader |
| 281 | All nodes of three sites and, 0.5 s later, all five commit nodes | Foreground load; started again after 3 s | 8 s; 9 s until a leader |

| Checked | Count |
| --- | --- |
| Acknowledged writes, each with exactly one verdict | 1,117,333 |
| Of those, acknowledged as `single_disk` | 42,333 |
| Verdicts seen again | 42,618 |
| Reads | 429,637 |
| Final replica digests, equal to the model | 94 |
| Violations, with no outage added to the history | **0** |

**This time the driver resent 9,592 acknowledged writes.** The `sequence_gap` refusals in the history follow the sites' restarts, when a session can move from the first ready node to one that has not caught up.
Before it resends, the driver asks all three nodes for the write, and records a loss if all answer 404. It recorded none, but a node that is still starting does not answer 404, so a resend could have hidden a loss.

A second client therefore ran on the same fleet for 95 s. It sent batches of four `noop` writes to each of the 18 site nodes without a pause, never resent a write, and began a new session after any error.
Each site lost power four more times, once of them while the commit group was also down from a power loss.

| Checked | Count |
| --- | --- |
| Sessions with acknowledged writes | 90, of which a power loss ended 72 |
| Acknowledged writes | 360,708 |
| Of those, acknowledged as `single_disk` | 8,420 |
| Acknowledged writes without a verdict | **0** |

## Not covered

One run of each build. The machines drop whole 4 KiB blocks and never tear one; torn and damaged files are tested in the simulator. No site lost power while its backlog was draining.
[fleet.md](fleet.md) has the run in which the leader alone lost power in mid-storm.
