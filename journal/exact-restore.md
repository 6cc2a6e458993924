# Exact restores

## The problem

A restore used to lose everything after the backup, and then rebuilt an order from the sites' reports. With witnesses, the order is kept, so a restore only has to replay it. Four decisions remained.

## How sites continue

Each generation has a history id, and every guard at a site (peers, uploads, digests, snapshots) compares those ids. A node with another id took a full snapshot, which reset its watches and made its feed cursors expire.

| Option | Result |
| --- | --- |
| Keep the id across exact restores | Sites need no change at all, even those of 0.6.0. But a restore cannot know that it is exact while a site is cut. A forked node would then have its peers' id, and they would send it frames and incremental snapshots on top of lost commits. Rejected without building it: a missed check corrupts a state |
| A frame carries the new id | The first plan. It needed changes to the commit log's recovery, the frame applier and the peers' sender, and did nothing for a site that is behind the feed log |
| A contained node takes the new id at its own CSN | Chosen. It is an empty snapshot installation. Frames, incremental snapshots and watches then work by the existing code. A missed check costs a full snapshot |

The price is that a node can have the new id with a CSN of the old generation. So the node passes the restore records to its peers before its own store has them. Without that it could not publish the start record, which needs a second disk.

Sites of 0.6.0 refuse every token with tentative writes once they see a record `restore/G`. An exact restore is therefore stored as `start/G`, which they ignore.

The first test asserted that no site takes a snapshot. That was wrong: only the restored member has the feed log from before the start record, and the others redirect to it only once they have heard of that. Until then they send an incremental snapshot, which is nearly empty.

A site that is redirected stays with the restored member until its link ends, so after a restore that member may feed most sites. This is not measured, and nothing rebalances it.

## Who writes the start record

The restored group could log it as its first entry, behind a gate without a timeout. Instead the command appends it at two witnesses, and founds the Raft group after it. No member then exists that could serve too early, and the gate has no special case.

The record first had no fork point, since the replay knows that. A restore that used the archive forks after commits that have no log index, however. A later replay from the same backup would have reached the record at an earlier CSN, and continued without them. The record now names the CSN, and the replay checks it.

## When to claim

The protocol's model claims first and then reads. But a claim fences a running group, and most refusals (a damaged or foreign backup, wrong verdicts, a revoked member) show only in the replay. So the command replays first, claims, and replays the rest.

The sites are asked after the fence, because they stay connected to an old group until it stops. If one has recorded a higher generation, the witnesses are claimed again. With two witnesses the wait for the sites has a timeout: a late forked node is detected anyway, and the report then does not say "exact".

## Verdict digests

A digest in the replicated state would put a hash into the serial stage. The write log's loop already encodes each command's verdicts, so it keeps a running CRC there, and the leader logs the difference every second. Other members compare it too.
Its limit: the range that spans the backup, and the last second before the loss, are not compared. A digest also names both an index and a CSN, which lets a replay change from an archive to the witnesses.

## Scheduled backups

The directory is the only state, so a new leader continues. The backups are not incremental: hard links would let one damaged file spoil all retained backups, and leaders share no table files.

## Measurements

**Replay rate.** `oxbow bench commit --workload standard --sites 40 --writes 6000000 --keep --set backup.interval_millis=86400000`, and then `admin verify-backup` of its first backup, pinned to 8 AMD EPYC cores.
The machine's 32 cores had a load of 80 to 90 from other work, which shared those 8. Each run replayed 6,137,888 CSNs, and matched 30 digests.

| Run | Replay | CSNs a second | CPU time of the whole command |
| --- | --- | --- | --- |
| 1 | 19.1 s | 322,000 | 73 s |
| 2 | 22.1 s | 278,000 | 89 s |
| 3 | 30.9 s | 199,000 | 85 s |

The target of 250,000 was met in two runs of three. The command got fewer than 3.6 cores on average, so an idle machine should be faster; that is not measured. The archive's replay on one thread had run 68,000 writes/s.
Small commands are much slower: under `torture`, with live writes, costly procedures and eight earlier start records, 160,277 CSNs took 20 s.

**Ten restores on real processes.** `oxbow torture --sites 4 --restores 10 --duration 4m --seed 1`: 223,341 acknowledged writes and no violation. Three restores did not report "exact", because other faults had cut off most sites.

**Release 0.6.0.** A backup of that release was restored twice through witnesses that were added after the upgrade, under load at one site of 0.6.0 and one mixed site. Both restores were exact, and no client got `history_forked`.

## A failure before the copy

The command opens the data directory before it listens. If the port was in use, the lock file remained, and the next attempt refused the directory as not empty. The command now marks the directory as incomplete first. `WitnessRestoreTest` occupies the port for one attempt.

## What "exact" can mean

The report first said "The restore is exact" once most sites were within the log. A group that is cut off from witnesses and sites alike can commit headquarters' writes that nobody else sees. The report now names that condition and the time of the last entry.
Its JSON still had `"exact": true`, which a script would take as proof. It now has `exact_through_csn`, which is true in every case.

No restore can detect that loss. Take two runs in which headquarters loses all of its links at the same moment. In one its disks burn at once, and in the other it first commits a write. Every surviving disk is the same in both.
Only refusing that write removes the difference, which is what `witness.max_wait_millis=-1` does. A middle way would commit unprotected only once a majority of the sites has recorded that fact.
It makes every gap detectable, but stops headquarters whenever its own uplink is down, which is far more frequent than a loss during that outage. So the limit is a fault bound in guarantees.md.

The command also skipped the sites if its own settings were synchronous, which says nothing of the lost group. It now always asks them.
Two full witnesses would have let the command fence the old group, and then wait for the start record. It now refuses before the claim.

## Positions across a restore

The start record moves the CSN to its generation's first, and the log index goes on. Later restores replay through it. `restore.BackupDrill` is steps 1 and 2.
Without two witnesses, `restore.GapStart` does steps 4 and 5 when the member starts.

A witness knows a position as (generation, log index). A site, token or cursor knows only a CSN, whose upper bits are its generation, and `engine.Restores.containsCsn` says whether the log leads through it.
An archive has no indexes, so a replay changes from it to the witnesses at a digest or start record, which names both.

A site node learns the restores from the first offer of a member or peer. If they contain its position, it takes the new history id and keeps its state (`site.peer.HistoryGuard`). Frames then lead it through the start record.
A node of release 0.6.0 instead gets a release from the leader, and a full snapshot.

## Faults of witnesses and gaps, on real processes

At eada9371, on 8 cores of their own, four closed-loop writers at the leader had a median verdict of 5 to 7 ms. Each witness was killed, paused, cut off and wiped in turn, and the longest verdict took 44 ms, against 27 ms without a fault.
With two down, the longest took 1,032 ms, and the group then reported `unprotected`. That is one run, at about 230 writes/s.

At c17316ea, sixteen scripts for the former recovery's bugs passed with all commit and witness disks destroyed. One expects less than before: a procedure's registration cannot be reverted, so the script requires that refusal.
