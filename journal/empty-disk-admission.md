# Admitting commit members with empty disks

## The problem

The restart rule assumed one old or empty disk at a time. With two wiped members, two that had been cut off, and the only remaining copy paused,
the wiped members admitted each other. The four elected a leader, and two sites committed one pallet at one CSN. No check saw it, because both the
Spin model and `RandomFaultTest` stayed within the assumption. But an empty disk is detectable, so the group can wait instead.

## Options

`testing/model/empty_disk` lets every member restart, with any number of empty disks beside one old disk. It is a search in Java and not part of the Spin
model, whose symmetry reduction depends on only member 0 restarting. These are the results of `testing/model/check`, with two elections:

| Variant | Restarts | Result | States |
| --- | --- | --- | --- |
| No flag | 2 | Violated | 12,737 |
| Only flagged members ignore flagged reports, as for a damaged log in 0.1.0 | 2 | Violated | 28,274 |
| A flagged member counts every unflagged report | 2 | Violated | 26,793 |
| The flag is lost in a restart | 4 | Violated | 197,971 |
| The flag is cleared at admission | 3 | Violated | 910,852 |
| A report outlives its sender's incarnation | 2 | Violated | 17,733,335 |
| The override also admits flagged members | 1 | Violated | 2,801 |
| Founding on one disk, with four flagged members | 0 | Never starts | 0 |
| A peer at term 0 clears the flag | 2 | Violated | 42,806 |
| The full rule, with its recovery bound and atomic reports | 3 | Holds | 3,275,705 |

The obvious fix, that an empty member's report admits nobody, is the third row. An old disk's report then admits the empty one, which admits the old one.

## Founding

Founding must leave five unflagged members, and stay one command. The founder therefore collects a random id from each of the four empty directories.
The id lives in `raft/metadata`. In a file of its own it could outlive damaged metadata, and a member that had voted would rejoin as a founder.

Waiting for all four, and not for three, also disarms a second `create-group`. Its founder holds nothing, so it joins the running history instead of
leaving the group one member short.

## What it costs

- A founding or restore needs all five members up once. Four were enough.
- With two damaged logs, a restart of a third member now needs the override. `RebuildTest` had required that case to recover by itself, which is the second row.

`RandomFaultTest` now also wipes up to four disks at once. On 0.1.0 that forks the history within its 12 default seeds.

## Founding and replacing

`RaftGroup.create` records the founders and a history id on one founder's disk. A restore does the same with a new history
id and the applied index of the restored state. That member stays in phase `FOUNDING` until **all** other founders run with
empty directories. It then records each directory's random id, and those directories join without the flag. A local
cluster creates the group on all five disks instead.

A group that is created beside a running one therefore never starts, and no wiped member joins it. Its founder discards
it and joins the running group, unless it holds a restored state.

`replaceMember(old, new)` runs on the leader. It adds the new member as a learner once that node has reported, promotes it
once it has caught up, and removes the old one. Start the new member with an empty directory and a name that the group has
never used. The request fails if the new member is silent for ten leader timeouts. If
the leader changes meanwhile, repeat the request. While there are six voters, a commit needs four and so does a
restarted member's admission, so finish an interrupted replacement promptly. Each member records a finished replacement in its metadata, so
three reports suffice again even after a power loss. The request succeeds only once a quorum has recorded it.
