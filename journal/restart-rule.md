# The restart rule

## Problem

Raft assumes that a member never forgets. In the prototypes, a wiped member that voted while the leader was down lost
100 acknowledged entries, with MicroRaft and with SOFAJRaft. Refusing to vote on an empty disk is not enough, because
an old disk looks like any other. So every start is treated as possibly forgetful; docs/internals/consensus.md states the rule.

## Decisions

- **Ordering incarnations without a trusted disk or clock.** A number is a counter above 32 random bits. A member that
  hears of a higher number for itself takes a still higher one and collects its reports again. Only raising the number
  would be unsafe: the raised number might be recorded by the leader alone, and a later incarnation could rank below it.
- **Reports are the heartbeat.** Each member sends one to every peer ten times a second, admitted or not, so five
  members that start together admit one another. A report counts if it carries the receiver's incarnation.
- **A leader discards acknowledgements instead of abandoning its term**, so a follower's restart costs no election.
- **The most advanced reporter names the voters**, since an old disk may predate a replacement. Six voters need four
  reports, because MicroRaft commits on three of them.
- **No candidate below the member's applied index, or below the index of a restore, gets its vote.** Otherwise three
  empty members could elect one of themselves after a restore on one disk.

## The model

`testing/model/restart_rule.pml` has five members that decide the first entry. Any member may stand, and member 0 may restart
with the log of any earlier term and no memory of its votes. It asserts one leader per term and one committed value.
With Spin, two elections and one restart (`testing/model/check`, under 3 minutes on a busy machine):

| Variant | Result | States |
| --- | --- | --- |
| Plain Raft, intact disk | holds | 53,145 |
| Plain Raft, old disk | violated | 575 |
| **The rule, old disk** | **holds** | 4,443,387 |
| Two reports instead of three | violated | 155,889 |
| Without the forbidden term | violated | 288,171 |
| Without the floor | violated | 377,013 |
| Without discarding earlier replies | violated | 339,559 |

With two restarts the rule holds in 26,897,042 states (156 s). With three elections the search found no violation in
141 million states, but was stopped after 20 minutes, so it is **not** exhaustive.

The model leaves out longer logs, membership changes, the choice of incarnation numbers, liveness, and old disks on
different members one after another. Only the simulation covers those.

The first model named members in bit masks, and passed 12 million states without finishing, even with two terms and
three candidates. It also never lost a reply, which forced leaders to learn of new incarnations. Anonymous sorted
members alone did not bring it within a minute; bounding elections and exploring only the losses that matter did.

## The implementation

`RandomFaultRun` injects 40 faults per seed: power loss (also in the middle of a disk operation, and on all members),
kills, pauses, stalled syncs, cuts, delays, clock jumps, and old, empty or damaged disks. Every third seed replaces a
member. Seeds 0-1,199 pass, with 7,988 elections won, 4,217 checkpoints fetched and 1,149 damaged logs.

Bugs planted one at a time:

| Bug | Caught by | Random seeds that fail, of 36 |
| --- | --- | --- |
| Any one report admits | Four tests of `RestartRuleTest` | 8 |
| No floor | `admittedMemberVotesForNoLogBelowItsFloor` and one more | 2 |
| No forbidden term | `highestReportedTermCountsAsVotedIn` | 0 |
| Earlier acknowledgements still count | `leaderDiscardsAcknowledgementOfEarlierIncarnation` | 0 |
| Commit on three of six | `halfOfSixVotersCommitNothing` | 0 |
| Acknowledge before the sync | `unsyncedCopyIsNotCounted` | 0 |

The wrong guess was that random faults would find these. Four of six need a written schedule, and the third and the
last survived the whole suite until their tests were added.

## The complete rule

Plain Raft can lose committed entries if a member forgets a vote or an entry, and a member cannot tell that its disk
is old. So every start is a new *incarnation*:

1. The member sends no vote or acknowledgement until three of the other four have durably recorded its incarnation and
   reported their term and last log position.
2. It durably records the highest reported term as already voted in. It supports no candidate, itself included, whose log ends
   below the highest reported position, its *floor*. Reports repeat, and any three can lower the floor.
3. Every message carries the incarnations that its sender knows. Messages of a superseded incarnation are dropped. A
   leader that learns of a new one discards that member's acknowledgements, and a candidate gives up. Its report is
   discarded too.
4. The member serves nothing until it has synced and delivered every entry that was committed before it started.

An empty or damaged log can be detected, so the member durably sets the flag `log_lost`. It clears the flag once it is
admitted and has synced its log up to its floor.

5. A flagged member's report admits nobody.
6. A flagged member counts only the reports of members that have reached their own floor since they started.

No committed entry changes under any crashes, with any number of empty or damaged disks and **one** old disk at a time.
The group recovers by itself while the dead members, the flagged members, and one more if any other member is below its
floor, are at most two. Beyond that it waits. So wait until a member is ready before you replace another disk.

The price is that a restarted member needs four of five up, counting itself. Three running members keep committing,
but three *restarted* members wait in `AWAITING_REPORTS`. The override admits such a member without reports. It lasts until
that process ends, and can lose committed entries if the member's disk is old. It is refused on a flagged member, so a group
that has lost three logs at once needs a restore.

An override raises the term by 65,536, and every later message names it. The next leader first logs a [start record](../docs/internals/restore.md#restore) (`commit.GenerationStarter`), and no member serves before it has executed that.
The Raft group and its branch at the witnesses continue. A returning member whose state includes a lost entry stops as damaged, and then joins as with an empty disk.

| At start, a member finds | It does this |
| --- | --- |
| An empty directory | Joins a history once three of its voters report without the flag, sets its own flag, and catches up. It never creates a group. |
| A torn end of the log | Truncates it. |
| Other damage in the log | Moves the log to `raft/log.damaged`, sets its flag, and catches up. |
| State that ends before the log starts | Fetches a checkpoint. Meanwhile it votes and acknowledges entries, but does not lead. |
| Damaged or missing metadata | Stops. At the next start its state and log are set aside, and it joins as with an empty disk. |
| A peer with another history id | Ignores it, and logs an error. |
