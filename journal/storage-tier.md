# No storage tier

## The problem

A fleet has 2 TB of records, and every member holds all of them. The question was whether cold records should move to other machines.

**Decision: members keep everything on large disks.** The work went into [the loader](../docs/reference/cli.md#loading-a-new-fleet), [faster copies](bulk-transfers.md) and [smaller verdicts](verdict-storage.md).

**The limit:** a member's state must fit one machine, with a disk of [twice its size](../docs/operators/capacity.md#disk). So 2 TB cannot run on machines with small disks, however many there are.
A rebuild takes time in proportion to the state, about seven hours at 10 TB. Look at this again when a member approaches that size.

## Options

These were studied against release 0.6.0, by a model, and none was built. The efforts are estimates.

| | Storage nodes that follow the feed | Immutable files | FoundationDB or TiKV | Large disks |
| --- | --- | --- | --- | --- |
| The tier is unreachable | All commits stop | The writes that need it wait | All commits stop | |
| A restore needs | One cut across all nodes | A checkpoint and its files | Two systems' backups that agree | A checkpoint |
| Runs in the simulator | Yes | Yes | No | Yes |
| Effort | Over 6 | 4 for bodies, 6 with heads | Over 6 | 1 |

The first was the candidate: sets of three nodes keep the cold records, and members are a cache in front of them. It failed for three reasons.

1. **One unreachable set stops every site.** A write's keys are known only by executing it, after Raft has committed it. If one member has read a cold row and reported the verdict, the others can neither skip the write nor run it without that row. A timeout would make them diverge.
2. **Members stay large.** Verdicts cannot leave them, and took 0.6 to 1.8 TB. They have shrunk since, but the other two reasons suffice.
3. **A backup becomes a cut across machines.** A replay needs each set as it was, so a restore must also roll back healthy sets. Restores already had a third of this journal's bugs.

A tier would not shorten a heal either, which was bound by the processors.

## If a tier is ever needed

Use immutable files, and move only bodies at first. They are 96% of a pallet's bytes on disk, and few writes read one. Heads, index entries and all internal partitions then stay as they are.

A *range* is one partition's bodies. Its *base* is a file with its rows at one CSN, and its *horizon* is the CSN up to which members may have evicted rows. A *page* has all live rows of a key interval at a stated CSN.

| Rule | Content |
| --- | --- |
| S1 | The executor never reads the tier. A key without a row or tombstone above the horizon is cold, even if it is cached. A write that needs one is interrupted, and proposed again with a page |
| S2 | Pages travel in the command. One is valid if its CSN is at least the horizon, and a newer row overrides it |
| S3 | Rows are evicted, and tombstones swept, only up to the base that the flushed store names, and not beyond a pending job |
| S4 | Any other read pins a view, and reads exactly the file that it names. A missing file is an error |
| S5 | A logged `begin` names a new file. A logged `install` follows three synced copies, and counts only if its job is still pending |
| S6 | A file is deleted only by a committed state, at or after its `begin`, that has it neither as base nor as pending |
| S7 | A restarted file server is degraded until it has every file that a linearizable read lists |
| S8 | A bulk load activates only ranges without a live row, and their subscribers take a full snapshot |
| S9 | A backup is a checkpoint and the files that it names |
| S10 | A restore replays without the tier and without eviction, and its start record renames the files |

Keep placements out of `_system`, since a catalog change replays every site's tail. A drill must not use the live file servers, whose files S6 would delete.

## The model

`testing/model/storage_tier.py` runs those rules with five members and two sets, under crashes, old disks, cuts and restores. Every read must equal a single copy's, and every member must reach the same outcomes.

```sh
testing/model/storage_tier.py check 1000   # the rules hold
testing/model/storage_tier.py flaws 2000   # each of 31 weakened rules fails
```

The study ran 40,000 seeds. Two of the flaws are the candidate's: with `executor_waits` commits stall, and with `timeout_interrupts` members diverge.
The model has no Raft, witnesses, hints or feed, and the candidate itself was only reasoned about.

## Measured costs for sizing

| Resource | Standard workload | Warehouse workload, with data nine times the caches |
| --- | --- | --- |
| A member under 40,000 live writes/s | 2.2 cores | 2 to 5 cores, with compaction |
| A member's CPU time for a backlog write | 4.1 µs | Not separated from the live load |
| Backlog verdicts/s under that live load, with 8 cores a member | 570,000 to 625,000 | 74,000 to 152,000 |
| A member's disk writes for each write | 115 bytes | 530 to 920 bytes |
| The write log, at each member | 43 bytes a write | 115 to 150 bytes a write |
| The retained log, at each member | Not measured | 60 bytes a write |
| A site's upload | 29 bytes a write | 43 bytes a write |
| A connected site node's memory | 185 to 215 MB | Not measured |
| A site node's memory with 400,000 tentative writes | 350 MB | 400 MB |

TLS adds about 5 µs of CPU time to a small request, and about 35 MB of memory to a node.

A heal takes the longer of two times. One is the whole backlog divided by the group's rate. The other is the time that the largest site's backlog needs on its uplink. If two peer sites exchange writes over their uplinks, that takes up to half of the bandwidth. One such drain took 33 s, against 18 s for separate replica sets.

## Extrapolations to 1,000 sites

Nothing in this section was run. It scales the figures above linearly.

| Case | Estimate |
| --- | --- |
| The live load of 1,000 sites | 133,000 writes/s |
| A member's processors for that load alone | 7 cores with small records, and up to 17 with cold ones |
| A member's processors for that load and a storm | 16 cores or more, and 32 with cold records. The single executor thread would be 65% busy with the live load alone |
| 400 sites return with 400,000 small writes each | At least 4.5 minutes, at 600,000 verdicts/s |
| 120 sites return to a 2 TB store with 400,000 writes each | At least 11 minutes, at 74,000 verdicts/s. That rate was measured with most reads in the page cache |

## The stores behind the extrapolations

The [measured stores](../docs/reference/performance.md#a-large-store) had 5 to 12 GB, and up to 501,600,000 records. The longest run lasted an hour, and no member has been away for more than ten minutes.
