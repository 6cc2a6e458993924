# A CSV row that has the key column's name is refused as a second header

- **Found by** an independent tester (a model). It remains of [another bug](bug-bulk-import-reads-differently.md).
- **Symptom.** With `--key item/{id}` and no `--type`, the row `NUT,ID` within the first 50 lines of a file with the header `id,owner` was refused, even after 30 rows of data or as the last row. Nothing was loaded.
- **Cause.** The two rows have the same form as the title `Sorted by,SKU` above the header `sku,name`.
- **Wrong guesses.** A guess from the key's digits [imported other files wrongly](bug-title-is-taken-for-header.md). A guess from the case would too, with the title `sku,ascending` above `Name,SKU`.
- **Fix.** Such a row is data if it has no value outside the header's columns, and directly follows ten rows, or follows a row and ends the file. The other reading needs a title of eleven lines without a blank one, or a table without rows.
- **Cost.** Those two files are now misread if the title's first line has the key column's name, and no `--type` names a second column. They were refused. A title beyond line 50 already had that risk.
- **Limit.** Higher up, the row gives the file two plausible readings, so it [stays refused](limits.md#no-fix-is-possible). An independent reader (a model) agrees. The error says to name a second column, as with `--type owner=text`.
- **Tests.** `BulkImportInputTest.cellThatEqualsTheKeyColumnNameIsData` and `rowWithTheKeyColumnNameBelowATableIsData`. `headerBelowALongTitleIsNeverImportedAsData` and `ambiguousHeaderIsRefusedUntilASecondColumnIsNamed` require the refusals.
