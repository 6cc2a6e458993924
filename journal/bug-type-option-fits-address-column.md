# An edited export with a numeric field named `key` could not be imported

- **Found by** an independent tester (a model) of the import's fixes.
- **Symptom.** The import asked for `--type key=integer`, and then refused it because it "fits two columns".
- **Cause.** The check for an ambiguous `--type` counted the export's own address column.
- **Fix.** Only fields count, and the type applies only to the field.
- **Cost.** None.
- **Why the checks missed it.** Their field named `key` held text.
- **Test.** `ExportRoundTripTest.declaredTypeAppliesToTheFieldAndNotToTheAddressOfThatName`.
