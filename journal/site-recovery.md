# Recovery from the sites

Release 0.7.0 replaced this design with [exact restores](exact-restore.md) and [resubmission](resubmission.md).

## Problem

A restore lost every commit after its fork point, although clients had been told their verdicts and the sites had accepted those writes.
A site's records cannot be imported: they are effects without write ids, so a write that another site uploads again counts twice.

## What a site keeps

| Option | Assessment |
| --- | --- |
| A second log of (write, CSN, verdict) | Joins and copies every write on the main loop. A verdict that arrives in a snapshot needs a path of its own |
| Truncate the tentative log later | Start-up and salvage would scan it all, and damage in an old segment would cost the tail behind it |
| Hard-link each truncated segment, and read verdicts from the store at report time | Chosen. No code runs for a write |

The store has the verdicts of the history that the node follows, and a node follows only after its report. So a second restore finds the first recovery's
verdicts, and no record needs a generation of its own. The price is that verdicts expire after 7 days; such a write runs after its origin's previous one, and is listed.

The first plan dropped segments once the archive held them. That needs a CSN on the wire and two guards (old CSNs against a new history's, and the report itself
being archived). It only frees space that the quota has to allow anyway, and it fails if the archive is lost with the group. So only the quota drops segments.
The alert `OxbowRecoveryWindowExceeded` compares the two CSNs instead.

### Cost

A node keeps 194 bytes for each write of the standard workload, uncompressed, so the default quota holds 5.5 million. No write is written again, or sent.
Retaining one 8 MiB segment takes 1.1 to 1.3 ms of CPU time on the store's loop (50 calls, three runs), which is under 30 ns for a write, live or in a heal.

`bench long-tail --backlog 2000000` on three 8-core machines, with and without the call of `retainSegments`. A row is two adjacent runs on one machine.
The commit group ran the same code in both, so its column shows the noise. The site's difference is within 3 points of it.

| Cut site's CPU seconds without | With | Difference | Commit group's difference |
| --- | --- | --- | --- |
| 90.3 | 97.0 | +7% | +6% |
| 105.8 | 108.9 | +3% | +4% |
| 91.8 | 105.4 | +15% | +14% |
| 100.5 | 96.5 | -4% | -7% |
| 137.6 | 141.5 | +3% | +4% |

## Every node reports

A site is not one replica here. A node never receives an entry that committed before it was relayed, so each holds only some of the writes, and a lagging node
holds writes whose verdicts only a peer has. Each node therefore catches up from its peers, and then reports for itself.

Stopping a node from following the old history after its report would need a fence on every link. Instead a release holds for one CSN, and a node that moves on reports again.

## Merging the reports

| Option | Assessment |
| --- | --- |
| One site after another | Changes verdicts that depend on other sites' writes |
| The leader merges sorted streams | Each node must sort, and one broken link of 900 stalls or restarts the merge |
| Stage in the store, under the old CSN | Chosen. The store sorts, merges the nodes' copies and survives a change of leader. Each write passes Raft up to four times |

Recovered writes do not advance a set's committed vector. Reports have gaps, and the vector would make a late node drop the entries in them.
The session records alone prevent a second execution. One replay step is in flight at a time, which bounds the rate.

`tools/bench/scripts/site_recovery.py --batches 1000` recovers a million writes in 45.5, 49.2, 54.5 and 55.2 s, with all 11 nodes on one 8-core machine. The three copies of a write
take 55 bytes of uplink together. More than half of the time goes to the reports, of which each node has one chunk in flight. Neither stage has been tuned.

## What failed

- The first gate asked the leader at the moment that a node wanted to follow. If the uplink failed after one node had followed, the other two stayed unready
  (`RestoreTest.twoRestoresOfOneBackupUseDifferentCsns`). The release is now durable and precedes the authorization, and a peer gives it if there is no recovery.
- A copy without a verdict was not listed if another node knew one. After two restores those can be verdicts of different histories. One of the first 150 restore
  seeds found it; see `RecoveryTotals.spans_generations`.
- A late node was released after its report's replay, and then took a lagging peer's snapshot from before that replay. It had left the old history, and did not have its writes' verdicts in the new one,
  so a second restore lost them (seed 11333 at 2fa0e695, one of about 900 restore seeds). A release now names the least CSN that the node may follow.
- The status was read from any member's applied state, so a follower denied a recovery that had just started.
- The checker's rule that `holding_changed` needs a reused id is false after a restore, where the write that made the observed holding may run late.

The simulator's planted bugs `drop-committed-segments`, `omit-writes-in-flight-from-report` and `follow-restore-without-report` were caught by seeds 1, 1 and 17.

## What a restarted node may have uploaded

A node reports as unknown the tentative entries that it or a peer may have uploaded. That vector was only in memory, so a restart during an outage extended it to the whole backlog.

| Option | Assessment |
| --- | --- |
| Sync the vector before each block | A sync on the path of every live write |
| Ask the peers | A power failure restarts all three |
| Store it after 5 s without an uplink, and delete the file before the next upload | Chosen. Nothing is written while the site is connected, and a heal waits for one directory sync |

A node that was down while a peer uploaded no longer covers those entries. The peer reports them, unless its disk is lost with the group's.

## Reports of two generations

A node that missed a recovery reports verdicts of an older generation than its peers. The older copy sorted first and ran, so a write that had since committed was rejected again.

| Option | Assessment |
| --- | --- |
| Replay the newest generation first | One line, but wrong for an older backup, whose missing commits precede the newer generation's |
| Stage under the write's id, and sort afterwards | A second pass over every write, in every recovery |
| Record the CSN of each verdict above generation 0, and move an older copy behind it when its turn comes | Chosen. A first recovery writes and reads nothing more |

The session's later writes move with the copy. Otherwise one that only the older node holds would run before a write that it requires.
For the same reason a write moves behind the newer copy of the preceding sequence.

A replay step ends with its generation. The leader reads a step before it runs, so a step that spanned two ran the newer writes before those that it had just postponed
(seed 6001773 at 0c94d0b9). Ending the step in the executor would also work, but would log the rest of it twice.

## Undoing writes

A list of CSNs in `recover` would have been the smallest change. It misses a write whose site never got the verdict, which returns from the tail without a CSN, and it loses
headquarters' later writes. So the restore stages the archive's later writes as reports, before the sites' copies. The generation is not yet chosen then, so they wait under generation 0.
The state machine never reads staged writes, so an archive replays an undo without them. Staging showed that the log gave recovered writes their section's replica set and not their own.

Sites may follow before the undo is archived. A node that has followed reports the rejection in a later recovery, and the newest generation wins.

## Replay steps

A step held 1 MiB of staged writes, however few of them the command's budget ran, and both logs keep a step whole. With a budget of a few writes, recovering 400 sent 7.5 MB between the members.
A step now has at most twice the writes that the previous one ran, and the same recovery sends 1.5 MB.

## Left open

Seed 7220989 failed at e56eace3; [its cause](bug-recovery-reorders-session.md) was found later.

- A [late site](bug-late-site-reorders-roaming-session.md) can still reorder a session that roams.
- With batches of 500 from each of three sites on one stock record, on an overloaded machine, the recovery ended and every write committed.
  Two sites then still had 0.5 to 1.2 million tentative writes after two minutes. The cause was not isolated; every write of such a tail reads the changed record.
