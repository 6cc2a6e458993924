# A stock file without the column available set the stock to 0

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A file with `sku` and `qty` replaced 9 available units by 0, and the import exited with 0.
- **Cause.** `stock_rule` took a missing `available` for a count of 0.
- **Fix.** It rejects such a record with `invalid_record`, unless the stored one lacks the field too. A row of `export --fields` keeps the stored field, so it is not affected.
- **Cost.** A file that only describes new SKUs needs `available` with 0.
- **Why the checks missed it.** Every test file had that column.
- **Test.** `ImportRuleTest.stockRecordWithoutAvailableIsRejectedUnlessTheStoredOneHasNone`.
