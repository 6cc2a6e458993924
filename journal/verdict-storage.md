# Small verdicts, and cheap expiry

## The problem

A live write's verdict is a row of about 39 bytes on disk, and its expiry left a tombstone of 18 for two weeks. At 40,000 writes/s that is 1.8 TB, beside 2 TB of records. Expiry also put each run's key into the Raft log and into a frame.
A write without a session kept two rows of 170 bytes for good.

## Merging runs

| Option | Why, or why not |
| --- | --- |
| A logged command that merges a session's runs | The merged run gets a new version, so every verdict would cross the log, the witnesses and the uplink again. A site takes a new run for new verdicts, and a resubmission judges by a run's version whether a gap lost it |
| Longer runs when they are written | A live session has one write in a command |
| **Packs that are local to a store** | Views show the same records, so nothing that replicates or compares them changes, and no upgrade has to be finalized. It costs a decoding of about 0.2 ms for a look-up of an old verdict |

The runs of `bench commit --workload standard`, with 2,700 sessions and 20,000 writes/s, took these bytes for each verdict, with the pack's key. Eight are the content hash, which no encoding can shrink.

| Encoding | 256 runs in a pack | 512 | 900 |
| --- | --- | --- | --- |
| Columns, and a dictionary of whole results | 17.5 | 16.4 | 15.9 |
| Results as differences from templates, and times predicted from CSNs | 16.0 | 15.1 | 14.6 |

The first encoding passed its unit test with under 15, whose results were ten quantities. Real ones are mostly locations, and a few long ones that each pack spells out once. So a pack has up to 1,024 runs.
With 9,000 sessions the CSN deltas should add about half a byte. Larger results add what they contain.

## Expiry

A *floor* for each session replaces the deletions. Views hide what it covers, and a store drops that later.

| Detail | Reason |
| --- | --- |
| A floor has a CSN as well as a sequence | A late write's run lies below the sequence, and must stay. It is later deleted by itself |
| A lower floor is ignored | Some stores would have dropped what others show again |
| A digest leaves out a session whose floor has changed | No tombstone names the covered keys |
| A swept tombstone deletes its packed run | The run would return |
| A cursor reads the rows between two packs with an iterator of their own | One iterator would skip every packed row's deletion until compaction drops it. Range deletions were the alternative, but RocksDB keeps them in memory. Neither was measured |

```
oxbow bench commit --workload standard --no-witnesses --sites 1 --writes 1000 --live-sites 300 --live-rate 133 --outage 64s --keep \
    --set retention.acknowledged_verdict_millis=20000 --set retention.tombstone_millis=80000 --set pipeline.durable_millis=3000
```

That is 39,400 writes/s for 64 s, on one machine with 32 cores. A follower's store then had:

| | Deletions, one run | Floors and packs, three runs |
| --- | --- | --- |
| Verdicts left | 2,608,477 | 1,301,097; 1,294,162; 1,281,258 |
| Age of the oldest 1%, with a retention of 20 s | 64 s | 37 s in each |
| Tombstones of runs | 19,869 | 0 |
| Live verdict p99, with 50 ms of round trip | 369 ms, on a busier host | 104, 98, 101 ms |

The 17 s beyond the retention fit one rotation over 300 sets, with one command for each. Such a step passed about 2,200 runs, and can pass 32,000.
On an overloaded machine, with a verdict p99 of 5 s, expiry fell behind, since a step waits for the previous one's command. No run lasted an hour.

## Writes without a session

| Option | Why, or why not |
| --- | --- |
| A time in the id, and a refusal of old ids | A first copy from a site with a slow clock, or after a long cut, would be taken for a duplicate |
| One session for all such writes of a node | A refused write would leave a gap, and a retry at another node would wait for its predecessors |
| **Counted ids, and two bits for each once its verdict has expired** | Exact, with no clock. The bits say all that the session's record did |

20,000 such writes left 40,037 rows with 3.3 MB in a member's store, 75 s after a retention of 10 s. They now leave 25 rows with 11.5 KB. Sessions that 0.6.0 assigned keep their rows.

## The compactor's schedule

`replication.state.VerdictCompactor` passes over the sessions every 15 minutes, or every sixteenth of `retention.tombstone_millis` if that is less. It drops covered runs, and packs those that its previous pass found. A member pauses it during a drain.
A digest leaves out a session whose floor has changed since the compared CSN.

## References and expiry

A run of verdicts from `write_log.min_run_bytes` is stored as a reference to the write log, so compaction does not rewrite it. A run that outlives its part of that log moves into the store.

The leader finds expired verdicts in bounded steps and proposes their removal, so they expire at the same CSN everywhere. It raises one [floor](../docs/internals/storage.md#verdicts) for a session's oldest runs, once the first is overdue by a 64th of the retention.
The last run stays as a stub. A session that a node assigned to one write leaves only two bits (`replication.OneWriteSessions`). Until the upgrade is finalized, each run is deleted by itself, and every session keeps its stub.

Tombstones and logs age by the time for which their node has run, on the monotonic clock. A verdict expires only when that time and the wall clock both show its age.
A wrong wall clock therefore deletes nothing early, and downtime keeps data longer.
