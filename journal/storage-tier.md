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
