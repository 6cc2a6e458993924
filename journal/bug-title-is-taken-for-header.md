# An import took a title for the header if a column's name had a digit

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A file has the title `Sorted by,SKU` above the header `sku,address1`. With `--key item/{sku}`, both importers accepted it, with the addresses as keys and the SKUs in a field `sorted_by`. Release 0.7.0 refused the file.
- **Cause.** The [fix for a cell that equals the key column's name](bug-bulk-import-reads-differently.md) took a row for data if its cell in that column had a digit. Names such as `address1` and `2027` have digits too.
- **Fix.** That guess is gone. Such a row is data only after line 50, where no header can be.
- **Cost.** More [ambiguous files are refused](bug-data-row-is-refused-as-header.md), as they were in 0.7.0.
- **Test.** `BulkImportInputTest.headerBelowATitleIsNeverImportedAsData`.
