# Loading a new fleet

## Problem

An import runs each row through HTTP, Raft and five executions, at 5.6 MB/s. The user's 2 TB would take four days, and a benchmark cannot build a store of real size.

## Design

`PartitionLoader` runs a partition's rows through the engine as `put_records` writes, so the record rules, the index entries and the split into heads and bodies are those of an import.
It buffers the effects, sorts them, and ingests them as table files. `OfflineLoader` keeps the progress in the store's metadata, and writes a backup at the end.

| Question | Choice | Reason |
| --- | --- | --- |
| The history id | `create-group --from` gives the state a new one | With the backup's own id, a second group from the same load would look like the first to its sites, and diverge. So the load is not a backup of the running fleet, which takes its own |
| Sites in the stored catalog | None. Rules see them without owners | Headquarters may not write an owned partition. The usual `apply-topology` follows |
| The unit of resumption | A partition | It is a three-hundredth of the work, and a corrected file must be loaded again anyway |
| Scheduled calls and other internal effects | A file for each partition, applied at the end | At first they went to the store at once. One unfinished partition with an expiring reservation then forced the whole load to start again |
| A rule that uses another partition | Refused | Partitions load in no order |

## Speed

One run each on 8 cores that other jobs shared (load average 40 to 50 on 32 cores), with a profiler attached, and 16 partitions in random key order:

| Input | Time | Rate | CPU time a record | Target |
| --- | --- | --- | --- | --- |
| 16,000,000 pallets of 3 fields, as CSV | 100 s | 160,000 records/s | 26 µs | 1,000,000 records/s |
| 1,600,000 pallets of 1.1 KB, as JSON Lines | 41 s | 42 MB/s | 99 µs | 100 MB/s |

Nothing has been tuned. Of the first run's samples, the record rules have 37% (15% build their arguments as a map, and 16% evaluate), sorting the buffer 24%, and reading the file 12%.
Collections took 13 s of the 100. The next steps are a buffer of packed bytes that sorts by key prefixes, binding a rule's arguments without a map, and a backup that links its files in place of copying them.
