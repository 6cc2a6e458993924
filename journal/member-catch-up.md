# Bringing a member back

## Problem

The Raft log lasts about four minutes at peak. A member that was down for longer copied the whole store, which takes hours at 2 TB. The copy started over after a cut of 18 s or a restart of either end, and needed room for two stores.

## Where the changes come from

| Option | Why, or why not |
| --- | --- |
| A longer Raft log | The member would execute every command, with a cold read for most keys, while new ones arrive as fast |
| Scan the sender's store for newer versions | Reads the whole store |
| The compacted changes that are kept for lagging sites | Fewer bytes to send. But a member needs every partition, so all four survivors would compact the whole load a second time during each outage. The write log cannot be compacted anyway |
| **Hard links to segments of the retained log and the write log** | The sender reads only what it sends, and the transfer, its verification and its resumption are those of a full checkpoint |

Only the last was built. The retained log lacked two things. Without `_sessions`, a member would run a retried write a second time. And each generation now records its Raft index.

## Installing

The first design was a redo log behind a marker in the store, as for a site's snapshot, with merged runs ingested directly. It would have emptied the member's retained log, because merging drops the bodies that older heads in that log refer to.

Instead each generation goes through the cache and the flusher, like a command whose effects are known. Since it ends at a Raft index, every intermediate state is a committed prefix, and needs no marker. The key filter, backpressure and both logs come with the flusher.
The price is that verdict runs are stored whole, not as references to the write log, and that compaction has as much to do as on the other members.

A store rolls back at a crash, so the request names the durable CSN and not the applied one. If the store is lost between download and installation, the installation ends early and the member asks again.

## Resuming

Comparing files by hash would survive a change of sender, but reads both stores again after each interruption, and compaction replaces files meanwhile. So the sender keeps its checkpoint across restarts, and the receiver saves a position in it.
A resumed checkpoint may be older than the Raft log by then. That no longer matters, because an incremental one can follow it.

The receiver waits for a silent sender as long as a new download would take to get as far, plus 30 s. That is at most twice the cost of the best choice in hindsight.
The fixed 30 s were wrong when the quorum needed the receiver: they were 30 s without commits ([bugs.md](bugs.md), seed 6005464). They are 3 s in that case. The proportional part stays, since a sender that returns saves that much.

Under the warehouse load, a copy of 8.35 GB was interrupted by a kill of the receiver, a pause of 18 s and a kill of the sender. Shortly after the third, 2.97 GB had been sent for 2.78 GB received, so the whole copy would have sent **1.02 times** its size.
It was not run to its end. It ran at only about 48 MB/s on those busy machines; the cause was not found. `RebuildTest` finishes a copy through four interruptions.

## Ten minutes down

Five members and the driver, each on a virtual machine of 6 cores. One member is killed, and restarted 600 s later.

```
oxbow bench commit --workload warehouse --records 12000 --sites 1 --writes 1000 --outage 900s --live-sites 180 --live-rate 222 --topology ...
```

The first attempt ended in a full copy, and all four members refused the incremental one. The write log had been limited to 3 GB for the small disks, and this workload adds 6 MB/s to it, three times as much as to the retained log. So it held eight minutes.
**The write log's retention, not the retained log's, bounds an absence**: its default of 64 GiB lasts about three hours at that rate. Serving the changes without it was rejected, because the member's audit log would silently lack those writes.

The second had a write log of 5.5 GB, 288 MiB of caches, and 2.6 GB of tables at the kill, which had grown to 4.4 GB at the return.

| Step | Result |
| --- | --- |
| Kind | Incremental, from the first member asked |
| Download | 5.3 GB in 178 s, of which the write log is about three quarters. The sender's socket always had unsent data, so the tunnelled network was the limit |
| Installation, first 35 s | About 200,000 CSNs a second, five times the live rate |
| Installation, next 55 s | About 60,000 a second, because it waited for compaction at 160 files in level 0 |
| When the load ended, 270 s after the restart | At CSN 13,600,000 of 38,100,000, from 3,000,000 |
| The whole installation | 23,000,000 CSNs in 215 s, or 107,000 a second. The member then asked for a second incremental checkpoint |
| Answers | Not checked: the benchmark's one cut site had fallen behind the retained log, which ends a run without `--truncated` |

**So catching up under the load was not shown.** The installation is bound by the [compaction of level 0](sustained-load.md#why-level-0-reaches-the-write-stop), which also stalls the running members with caches this small.
The wrong guess was that going through the flusher costs nothing: with a small cache it makes hundreds of small table files. Merging the whole range into a few sorted runs before ingestion is the next design to try. So is fetching the write log after the member is ready.

## With compaction repaired

The same command with `--outage 1140s`, on 3f7f9d7, after [compaction.md](compaction.md). The members had 6 cores and 288 MiB of caches, and their tables ended at 5.9 GB. The member was killed at CSN 3,000,000, and restarted 600 s later.

| Incremental checkpoint | Download, s | Installation, s | CSN reached |
| --- | --- | --- | --- |
| First | 99 | 76 | 27,600,000 |
| Second | 34 | 19 | 34,600,000 |
| Third, and then the Raft log | 9 | 26 | 38,100,000, and healthy |

**It caught up under the full load, 273 s after its restart.** The first installation ran at 325,000 CSNs a second in place of 107,000, and level 0 stayed below 106 files. So merging the range into a few runs was not needed. The download's gain is the machines'.
This is one run. Its check of the answers had not finished when the machines were given back; all five members ended at the same CSN.

During the first download the group replaced its leader once, for lagging behind its followers. Another member was the sender, and the cause was not found.
The reason rules out the probes of [slow links](slow-members.md): the leader had really synced or executed 1.5 s less than the three other live members. Its only extra work was streaming the missed log
from disk to the returning member, which goes on during a download, but no run has confirmed that as the cause. The log line now names the stage that lagged.
A later reading of `ProgressSupervisor` found no way for the returning member to make a healthy leader seem to lag: its low indexes can only lower the median of the applied indexes, and not raise the highest commit index.
So the leader was slow, and its replacement is the intended response, at the cost of one election. Why it was slow stays unknown; the run's logs are gone, and its machines cannot be repeated on one host.

## Thresholds and timeouts

The log is truncated by size and age, but never beyond the state machine's durable index. It does not wait for an
absent member. It may exceed `consensus.retention_bytes` by 64 batches for a connected follower. While a member is rebuilt, every
other member also keeps the entries that it will need, until it has them or has been silent for 60 leader timeouts, or
until the log is larger than the disk's free space.

It also downloads one when that is faster than executing the entries: an incremental one if it returns lacking more than four times `consensus.max_pending_entries`,
and either kind if it lacks more than a quarter of that limit and its state is smaller than 16 KiB for each entry, as with an empty disk.
If eight such downloads fail, it executes the entries.

1. It asks every live voter for an incremental checkpoint, the leader last. Only then does it ask for a full one: the leader twice, and then the others in turn.
2. The sender creates hard links, and reads no record. The member keeps up to 32 chunks or 32 MiB in flight, at a limited rate.
3. It syncs each complete file and verifies the store's own checksums in it. At the end it opens the checkpoint, which
   must be at the announced index.
4. If that fails, it discards the download, counts `consensus_damaged_checkpoints` and tells the sender. The sender
   verifies its own file, and stops as damaged if that fails too.
5. Otherwise one metadata write switches the log to the checkpoint's index and term. A crash during installation is finished at the next
   start.

An incremental checkpoint is installed one generation of the sender at a time. Each holds the changes of every partition, `_sessions` included, and ends at
an index of the Raft log, so a crash leaves a committed prefix. The member's own retained log and write log get no gap. If many entries arrived
during the installation, another incremental checkpoint follows, as long as each round halves them.

**Interruptions.** A download survives cuts, and restarts of either end. The receiver saves its position 64 times, and at least every 128 MiB, so an
interruption repeats at most that, the files that await verification, and one window. It changes its sender only when that has been silent for 30 leader timeouts
plus the time that it would take to download the saved part again; time in which it reaches no member does not count. If the other members cannot commit without it, 3 leader timeouts replace the 30.
A member whose log ends before the leader's starts acknowledges nothing until its download ends, so commits pause for that long if the quorum needs it. The sender keeps the
files until the receiver reports that it is done, or for 3,600 leader timeouts, or for 60 if its own free space is below a tenth of their size.
If the Raft log has passed a resumed checkpoint, an incremental one follows it.

**Disk space.** If a full copy does not fit beside the old state, the member discards that state and any `state.damaged-N`, but only while a majority of the voters reports
a state at least as new as the copy. It keeps its log, term and vote, so it is neither an old disk nor an empty one. If that would not make room, it logs the missing bytes and retries.
