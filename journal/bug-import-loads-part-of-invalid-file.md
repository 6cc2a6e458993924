# An import loaded part of a file that broke a record rule, and replaced records by default

A file of 3,000 stock rows with one negative quantity passed `--dry-run`, loaded 1,000 rows and stopped. The check of the file knew the format and the rights, but the record rules ran only at the nodes.
A row also replaced whatever record had its key, so a stale file silently reset live stock.

## Fix

`ChunkCheck` executes the chunks with the engine before the first is sent. `StoredRecordCache` gives it the node's records, with the earlier chunks' effects on top.
Each chunk also has the new argument `create_only`, unless the user passes `--overwrite`. So the same check finds existing records, and the verdict still protects one that appears after it.
The argument is added when a chunk is sent, so a file keeps its import id, and an import that 0.6.0 began resumes.

| Way to check the rules | Outcome |
| --- | --- |
| A dry run of each chunk at the node | No copy is needed. But it cannot see earlier chunks, so every booking whose day is in the file would be refused |
| The engine on an empty store | Refuses a booking whose day is stored, and misses markers and holders |
| The engine on a scan of the whole partition | An edit of one row would download 7 GB |
| The engine on pages that are fetched on demand | Chosen. An empty range costs one page, and a sparse edit 32 records a row |

A file that has an existing record is refused, not loaded without that row: the user may have named the wrong partition. A row whose value is already stored is skipped, so a longer version of a file loads.

The first version ran chunks in parallel without comparing their reads, since the import's sessions give them no order either. An independent tester (a model) then loaded part of a file in which a rule
forbade two rows of different chunks to share a serial number. A chunk now runs again if an earlier one has changed what it read.

## Cost

One run each, with 1,000,000 stock rows in random order, on a 32-core machine with a load average of 70:

| Client | Time | Its user CPU time |
| --- | --- | --- |
| 0.6.0 | 23 s | 20 s |
| With the check, into an empty partition | 22 s (22 to 26 in three more runs) | 75 s |
| With the check, over 1,000,000 stored records | 33 s | 110 s |

The load hides the difference in time. On few cores, the CPU time will show.

## Tests

`CommandLineTest.rowThatBreaksARecordRuleLoadsNothing` and `importReplacesAnExistingRecordOnlyWithOverwrite`, and `BookingImportTest.bookingWithoutItsEntryLoadsNoDay`.
