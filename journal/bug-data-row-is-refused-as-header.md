# A CSV row that has the key column's name is refused as a second header

- **Found by** an independent tester (a model). It remains of [another bug](bug-bulk-import-reads-differently.md).
- **Symptom.** With `--key item/{id}` and no `--type`, the row `NUT,ID` within the first 50 lines of a file with the header `id,owner` is refused. Nothing is loaded.
- **Cause.** The two rows have the same form as the title `Sorted by,SKU` above the header `sku,name`.
- **Status.** Open. Directly below the header, such a row gives the file two valid readings, which is a [limit](limits.md#no-fix-is-possible). But the importers also refuse it after 30 rows of data, or as the last row, where no title is plausible. No rule for those cases has been tried. A guess from the key's digits [imported other files wrongly](bug-title-is-taken-for-header.md). A guess from the case would too, with the title `sku,ascending` above `Name,SKU`, and one from the row's position with a title of two lines. The error says what to do: name a second column, as with `--type owner=text`.
- **Test.** `BulkImportInputTest.cellThatEqualsTheKeyColumnNameIsData` is expected to fail. `ambiguousHeaderIsRefusedUntilASecondColumnIsNamed` requires the refusal directly below the header.
