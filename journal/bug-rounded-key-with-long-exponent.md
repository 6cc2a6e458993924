# An import took 4.00638E+012 for a key

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A rounded barcode was loaded as a SKU, although `4.00638E+12` is refused.
- **Cause.** The check of keys and text knew only exponents of two digits.
- **Fix.** It takes three too. Numeric columns already refused that form.
- **Cost.** None.
- **Why the checks missed it.** Their rounded numbers all had two digits.
- **Test.** `CsvSourceTest.refusesWithLineAndCause`.
