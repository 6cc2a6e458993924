# A CSV row that has the key column's name is refused as a second header

- **Found by** an independent tester (a model). It remains of [another bug](bug-bulk-import-reads-differently.md).
- **Symptom.** With `--key item/{id}` and no `--type`, the row `NUT,ID` within the first 50 lines of a file with the header `id,owner` was refused, even after 30 rows of data or as the last row. Nothing was loaded.
- **Cause.** The two rows have the same form as the title `Sorted by,SKU` above the header `sku,name`.
- **Wrong guesses.** A guess from the key's digits [imported other files wrongly](bug-title-is-taken-for-header.md). A guess from the case would too, with the title `sku,ascending` above `Name,SKU`.
- **Fix.** Such a row is data if it has no value outside the header's columns, and directly follows ten rows, or follows a row and ends the file. The header must also be spelled as its column names, as `id,owner` is.
- **A first version** lacked the last condition. Another independent tester (a model) showed that it took `Sorted by,SKU` for the header, and imported wrong keys, if the title had eleven unbroken lines or the table was empty. Release 0.7.0 refused both files.
- **Cost.** Such a file is still misread if the title's first line is spelled like `sorted_by,sku`, and no `--type` names a second column. A title beyond line 50 already had that risk.
- **Limit.** Higher up, the row gives the file two plausible readings, so it [stays refused](limits.md#no-fix-is-possible). An independent reader (a model) agrees. Below a header such as `ID,Owner`, which is spelled like a title, it is refused through line 50, as in release 0.7.0. The error says to name a second column, as with `--type owner=text`.
- **Tests.** `BulkImportInputTest.cellThatEqualsTheKeyColumnNameIsData` and `rowWithTheKeyColumnNameBelowATableIsData`. `headerBelowALongTitleIsNeverImportedAsData`, `titleWithTheFormOfATableIsNotImported` and `ambiguousHeaderIsRefusedUntilASecondColumnIsNamed` require the refusals.
