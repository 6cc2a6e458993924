# Bulk import

## Problem

An import must be restartable, must load nothing from a bad file, and should reach 200,000 records/s.

## Restart without a state file

Chunk n is write n of a session that is named after a digest of the chunks, and requires write n-1. The store's own idempotency is then the checkpoint.

## CSV library

FastCSV was the first choice, for speed. Version 4.1 reads an unclosed quote as one cell that runs to the end of the file, without an error, so the rest of a stock list
vanished. A test caught it. Commons CSV refuses that input.

Sixty generated variants of a small stock list found one silent misread, a `Total` row that loaded as a SKU, which is now refused. Every other variant loaded
as expected or was refused with its line.

## Speed

3,000,000 CSV rows of four fields, all nodes on one 32-core machine that other work overloaded. The load differs between rows, so they do not show each change's own gain.

| Version | Load average | Time |
| --- | --- | --- |
| One session, one request in flight | 134 | 51.3 s |
| Four sessions | 19-24; 46 with a profiler | 20.3; 26.1 s |
| Parse once, and spool the checked chunks | 39-54 | 16.5, 18.9, 22.9, 20.4, 19.4, 23.1 s |
| Five sessions, one for each commit node | 90 | 39.3, 31.8, 26.8 s |

With four sessions the importing thread was the limit, at about 2 µs per row and pass. After spooling, the main loop of the one receiving node was, at 70-75% of a core with
every other thread below 25%. Hence the last version. Alternating it with the one before, on 1,500,000 rows at load average 93-146, gave 15.8, 23.5, 17.6 and 26.0 s against 23.0, 21.2, 21.6 and 25.9 s:
no clear gain while the machine has no idle core.

Those versions missed the goal: the best run made 182,000 records/s. The check took 5 to 8 s on one thread, and cannot overlap the upload without giving up
"a refused file loads nothing". [interfaces.md](interfaces.md) has the later version, which parses on several threads.

## Conditional import

Export, edit and import reverted whatever had changed in between. The executor sees values, not versions, so the condition is a digest of the value.

| Option | Why not, or why |
| --- | --- |
| Every row conditional | One move during the edit fails the import, so it never succeeds on a live partition |
| The command reads each record and compares | A request for each row, and the race remains |
| The row carries a digest of its exported value | Chosen. Unedited rows are recognized without a request and are not sent; edited rows are checked in the commit order |

The first draft had no digest of the address, and would have skipped every row of an export that is copied to another partition or cluster.
Building it showed a second loss: a row of `export --fields location` replaced the whole pallet, and dropped its holder. Such rows now merge.

## Numbers

A cell is parsed strictly in four locales, and loads if all that accept it agree. `0.125` first came out as ambiguous, because the strict German format
reads it as 125, so grouping is off after a leading zero. Refusing all scientific notation also refused `1.20E+02`; now only a number that has lost digits is refused.
