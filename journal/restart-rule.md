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
