# The group committed without its witnesses after one second

**Who found it.** The developers had recorded it as a limit. An independent tester (a model) showed it on real processes, and found the stale read. Another found the dashboard's wrong state.

**How it showed.**

- Headquarters was cut from its witnesses and sites, committed 30 units, and was lost. The restore said "exact", and the units were gone.
- A replaced group that reached no witness committed a claim of the only pallet, and so did the restored group.
- Even with `witness.max_wait_millis=-1`, the replaced group answered `latest` reads with a free pallet.
- An idle fleet without any running witness showed "Protected".

**Cause.** The leader opened the gate after `witness.max_wait_millis`. A read index needed only Raft's majority. The state changed only when an entry timed out.

**Fix.** No timeout opens the gate. A read index needs a fresh answer from two witnesses. The state `waiting` comes from the same queries, so an idle group shows it too.
An admin's `suspend-protection` is a [policy](../docs/internals/witnesses.md#the-policy) entry in the Raft log.

| Option for the admin's step | Result |
| --- | --- |
| A catalog write | The closed gate withholds it, and no restarted member is ready to admit it |
| A setting | One member's file would decide for all five |
| A log entry that is never delivered | Chosen. It acts at Raft's commit, and every later leader has it |
| Let it last until a second command | A forgotten suspension would bring the bug back. It ends when the witnesses have caught up |

Waiting made four other things necessary:

- A leader that alone is cut from the witnesses would stop the fleet. Followers now probe the witnesses, and it resigns if one reaches them. At first all members then stood for election alike, and the only one with a path did not win within 60 s in one test. The others now let it go first. In `torture`, the leader also resigned at the end of two outages, because a follower had reconnected first. It now waits 2 s.
- Full witnesses need backups, which needed a ready leader. A waiting leader now takes them.
- The commands found the leader by a flag that a waiting leader never set, so `found-witnesses` could not have run after an election.
- `cluster start` waited for ready members, and would have stopped a cluster whose witnesses need an admin.

The state `waiting` first meant that an entry had waited for a second. A backlog over witnesses at 400 kB/s then reached 1,002 ms in `backlogDrainsAtPaceOfSlowWitnessesWithoutTimeout`, and the status said "No verdicts" while they flowed. It now means a second without progress. That test now measures the lag itself, since its counter no longer bounds it.

An override of the restart rule on old disks could lose the entry that ended a suspension. So a suspension names the override under which it began.

**Before the upgrade is finalized,** a leader of 0.7.0 still gives up after its own `witness.max_wait_millis`. A leader of 0.8.0 waits, and keeps a suspension for its term only.

**Tests.** `WitnessGateTest`, `WaitingGroupTest` and `WitnessDeploymentTest`. The simulator draws an operator who suspends protection and one who never does, and `torture` draws that for each outage.

**Cost.** Availability: with two witnesses down there is no verdict, no `latest` read and no manual backup, and a restarted member is not ready, until they return or an admin acts. Speed: a `latest` read waits for the round trip to the second nearest witness; this was not measured. Format: a third kind of Raft record, once the fleet is finalized. Protocol: new optional fields in `consensus.proto`. `witness.max_wait_millis` accepts only -1.
