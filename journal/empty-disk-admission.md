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
