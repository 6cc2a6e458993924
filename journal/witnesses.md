# Witnesses: keeping the order outside headquarters

## The problem

Destroying the five commit disks lost every commit since the last backup that no site could supply. In one trial with the archive on, that was 30 of 231 acknowledged headquarters writes.
Recovery from the sites had to reconstruct an order that the system had thrown away, and a growing share of all bugs was in it. Witnesses keep the order instead.
[docs/internals/witnesses.md](../docs/internals/witnesses.md) describes the result. This file has the choices behind it. Unless a number is given, an option was reasoned about and not built.

## Where the gate is

| Option | For | Against |
| --- | --- | --- |
| Between speculation and the executor loop | Speculation overlaps the witnesses' round trip | The pipeline, the checkpoint catch-up and the leader's readiness would each need a rule. Every member needs the index on a second thread |
| **In the log's delivery** | Nothing above the log knows of the gate. A checkpoint holds only released entries, because its sender executed them | Speculation of a live command starts one round trip later, which is well under a millisecond of work |
| Ship entries before they commit | Saves one sync in each verdict | Witnesses would hold entries that Raft later replaces, and need terms and truncation within a generation. A restore could replay an entry that never committed |

A follower used to get one message for each new commit index. With witnesses it gets one for each new released index instead, so the gate adds no message between members.

## Who keeps the entries for an absent witness

The first plan truncated the Raft log only behind all three witnesses. One witness that is down for a day would then cost every member 100 GB or more, and a replaced witness would get only the leader's 2 GiB,
so three replacements in turn would make every older backup useless. Now the Raft log waits only for the second witness, and the leader relays older entries from one witness to another.
The same code repairs the witnesses after a restore: the start record is shipped as a log of one entry.

Direct links between witnesses would save the leader's bandwidth, but need a second protocol and credentials in both directions. The relay reads 512 KiB at a time, so that the source's acknowledgements wait about 4 ms at 1 Gbit/s.

A witness that missed a range keeps its older entries, and records a hole. Clearing its log was simpler, but a loss of headquarters before the next backup would then have lost those entries too.

## New disks without links between witnesses

The model lets a new witness read the other two's promises. Here the leader does it: a refusal by any witness stops the group, so two fresh acceptances prove that neither has promised more.
Two details were not in the model, whose steps are atomic:

- A deposed leader has an old commit index, and would admit a witness too early. So the witness must also reach the last indexes that the other two report.
- A claim reaches witness 1, which is wiped and readmitted by the old group, and only then reaches witness 2. The restore would count two promises while the old group has two witnesses. So a claim has a second round, which asks again.

Applying the rule to every restart, as the members' restart rule does, would cover undetected old disks. It would also stop a group with one dead and one restarted witness, and every restore with one witness down. The leader therefore treats a disk as old only if it has seen it go back.

## Saying that a verdict was unprotected

A flag in the verdict record cannot be deterministic. The commands that wait when the timeout fires are already committed, and one leader may release as protected what its successor would time out on.
A marker command covers only later commands, and so misses exactly the verdicts that waited. The mark is therefore one CSN beside the state, which frames carry. It changes no stored format, and sites of 0.6.0 ignore it.

Wrong guess: a restarted member with an empty state saw "witnessed 0, delivered 0", took that for protection, and deleted its saved mark. It then marked everything that it executed again. `WitnessedVerdictTest` found it.

The simulator's check found a second gap, in 1 of the first 75 seeds. A member installed a checkpoint of unprotected entries, but had not heard the release from the leader, which then lost power.
It held those verdicts without a mark. A checkpoint's index now counts as released before it is installed (`WitnessGateTest.checkpointIsUnprotectedUntilLeaderSaysOtherwise`).

## A group that has lost entries

After `override-restart-rule` on an old disk, a group can reuse positions that the witnesses already hold. Starting a new generation there would discard entries that the witnesses could give back.
Instead the leader compares each witness's last entry with its own, by term and checksum. On a difference it first confirms its leadership, since a deposed leader sees its successor's entries, and then fences the group.

## Batches

Appends first used Raft's batches of 4 MiB. On a link of 400 kB/s, a witness that caught up then acknowledged nothing for 5 s, and the leader took it for stalled. Appends are now at most 256 KiB.
Witnesses that keep up share one encoded message, so the leader copies a command once for all three, and never compresses it again.

## Cost on one machine

`bench commit --workload standard --sites 8 --writes 3000000 --live-sites 8 --live-rate 222 --outage 2s --seed 1`, without TLS, three alternating rounds. All processes shared one disk and 32 cores with other work, at a load average of 60 to 100.
The bytes and CPU times are therefore meaningful, and the times only as a warning.

| | No witnesses | Witnesses at 0 ms | At 10 ms |
| --- | --- | --- | --- |
| Heal, s | 12.7, 11.5, 10.3 | 14.3, 20.5, 14.3 | 13.6, 18.8, 17.9 |
| Live verdict p50, ms | 99, 101, 99 | 103, 113, 104 | 117, 126, 127 |
| Live verdict p99, ms | 192, 186, 179 | 208, 248, 247 | 201, 267, 250 |
| CPU of a member, µs per write | 9.0, 9.3, 8.6 | 8.3, 9.6, 8.8 | 8.7, 9.5, 9.1 |
| CPU of the busiest Raft loop in the whole run, s | 2.0, 2.0, 1.9 | 2.6, 2.8, 2.6 | 2.4, 2.7, 2.5 |
| CPU of a witness, µs per write | | 0.8, 1.1, 0.9 | 0.8, 0.9, 0.9 |

A witness's log held 30 bytes for each backlog write, with the initial records and the live writes included. The sites uploaded 28. The leader sends that three times.

Here the targets of 5% and of the round trip plus 3 ms were missed in every round: the heal took 8% to 79% longer. The members' CPU time per write did not change measurably, so the likely cause is waiting. A command now passes
a witness's two threads and a second sync on the same disk, each behind a long run queue, and the backlog's budget shrinks with that delay. This was not verified. [witness-cost.md](witness-cost.md) is the measurement on separate machines.

## Faults

Of 400 simulator seeds with witness faults, two failed `WitnessedBeforeExecution`, both by the checkpoint gap above, and none of the 200 that followed its fix.
`WitnessStorageTest` passed 1,500 seeds of power losses, new disks and four restores each, in which every witnessed entry must be found.

## An old disk at a witness

A released entry is on two witnesses. If one of them is rolled back and the other does not answer, a restore that reads the first and the third may miss it.
Those two answers are the same as when the first has merely restarted and the entry never existed, as after a power failure that also destroyed headquarters. So a restore that must work with one witness down cannot exclude this.
Requiring all three, or the admin's consent without the third, would only move the decision to someone who knows no more, in every restore that has lost a witness.
An old disk therefore counts as that witness's fault, and the bound is one faulty witness. A restore asks all three, takes the highest position, and compares the sites' positions with it.

## Details of the gate, readmission and retention

If an entry has waited for `witness.max_wait_millis`, the leader releases everything that is committed, and the group is *unprotected*. It waits again once the witnesses are within half that time.
With -1 the group is *synchronous*: it never goes on without two witnesses. A pause of the leader's own process does not count as waiting.

Whether a verdict was protected depends on timing, so it is not part of the replicated state. Each member saves the last CSN before an unprotected period, and sends it with frames, snapshots and query replies.
A node marks every later verdict with `"unprotected": true`, until it hears that the witnesses have caught up. A member that was rebuilt or restarted meanwhile may mark earlier verdicts too.

The backlog's [budget](../docs/internals/commit-group.md#admission) counts bytes until they are executed, so a heal slows to the pace of the second fastest witness. When witnesses catch up with an unprotected group, backlog waits for up to 30 s.

| A witness finds | It does this |
| --- | --- |
| An empty directory | Starts as not intact |
| A torn end of its log | Truncates it |
| Other damage | Moves its log to `witness-log.damaged`, and starts as not intact |
| A log that ends before what it acknowledged to the leader | Marks itself as not intact |

The leader makes it intact again once both others are intact and have accepted the leader's generation, and it has reached the ends of their logs. So replace one witness at a time.
Two that lose their disks together wait in state `awaiting_peers`, until an admin runs `found-witnesses` at the leader. A group also *founds* empty witnesses the first time that it has any.

An old disk that no leader has noticed still answers a claim. A restore asks all three witnesses and takes the highest position, so it tolerates [one faulty witness](../docs/reference/guarantees.md#not-promised) of any kind.

A witness deletes only entries that the oldest retained verified backup includes, and only while its log exceeds half of `witness.max_log_bytes`. At three quarters the leader reports `needs_backup`.
A full witness acknowledges nothing, and resumes when it has room.
