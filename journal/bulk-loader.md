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

Nothing had been tuned then. The target leaves 8 µs of CPU time for a small record. These steps were measured on 8 shared cores with 24,000,000 pallets of 3 fields, or a third of them:

| Change | Before | Gain |
| --- | --- | --- |
| The buffer is a member's `RecordCache`, with its radix sort, in place of a map of objects | Sorting had 16% of the samples, and collections 12% | 6% for sorting and writing together, and under 3% for collections |
| A rule's arguments are written as bytes, in the parameters' order | 12% of the samples | 8% of a total that had shrunk by a third |
| Both together, one run each | 19 µs of CPU time, 90 s | 14 µs, 49 s |
| Chunks of 100 records, in place of 1,000, and a loop in place of a stream in the key's check | 115 and 111 s of user time for a third | 94 s, and 105 s under a profiler |
| The executor alone checks a chunk | The validator had 5% | Not measured by itself |
| The backup and a founder link the table files | Two copies | No copy; both still read every byte for its checksum |

On a quiet machine, three runs then gave 710,000, 805,000 and 833,000 records/s, at 9 to 10.5 µs each, and 122, 140 and 118 MB/s. Those include about 3 s of start-up.

The remaining profile is flat. The record rule has a third, of which the interpreter has half ([execution-cost.md](execution-cost.md)). Reading CSV, writing it as JSON and parsing that again have a sixth, and are the next step.
The benchmark's store skips both, and loads 2,400,000 records/s.

A second round started from that profile. The runs alternated on 8 cores of an otherwise idle machine, with 24,000,000 pallets:

| Build | Seconds, with the start | CPU seconds |
| --- | --- | --- |
| Before | 36.7, 31.0, 32.0 | 237, 220, 227 |
| Huge pages, no streams or patterns for most cells, and sized maps in `RecordRules` | 27.2, 26.5, 27.0 | 198, 195, 196 |

Huge pages alone took 8% off the user time, in single runs on a busy machine, each with one more option. Neither of those, compact headers or less inlining, differed from the other.
The two other changes had 5% and 1% of the samples, and were not timed apart. 200,000,000 records took 214 s, at 8.2 µs each, so the target is missed by 7%.
Before this round the record rule had 40% of the samples, the CSV and JSON steps 21%, and the table files 9%. Reaching the target takes values that skip JSON, or a cheaper rule.

With a heap of 700 MB, partitions of 470 MB were stored in many overlapping runs. Reading earlier runs then had 10% of the samples and compaction 17%. No partition of real size, 7 GB, has been loaded.

## Progress

The first estimate counted finished partitions, and so said that 17 s remained as the load ended. It now converts line numbers to bytes by the length of a file's first lines.
