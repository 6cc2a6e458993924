# `import --bulk` read a file differently from `import`

**Found by** an independent tester (a model), with public files and the fleet's exports.

Both commands had one parser, but the bulk load gave it a constant partition and made every typed column optional.

| Symptom | Fix |
| --- | --- |
| Rows that named another partition were stored in the file's | A field `partition` is part of the address, as in an ordinary import, and must agree with the file's name |
| A misspelled `--type ...=skip` stored the column | Each `--type` and `--file-key` must match in some file, which is checked before anything is loaded |
| `--type Available=integer` was required of every file | The optional names are normalized like the others |
| A title with the key column's name was taken for the header | The header is the row with the most typed columns, which is the one that an ordinary import finds |
| A row with the owner `ID` was refused as a second header | A second header must have those typed columns too. If the key column is the only name, a row is data if it follows line 50 |

**What remains.** With no `--type`, such a row among the first ten, or near a header that is spelled like a title, [cannot be told from a header below a title](bug-data-row-is-refused-as-header.md). Both commands refuse it and say what to pass.

**Cost.** An export can no longer be loaded into another partition by renaming its file.

**Test.** `BulkImportInputTest`.
