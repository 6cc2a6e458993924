# An imported empty holder blocked its pallet

- **Found by** an independent tester (a model) of the freight fixes.
- **Symptom.** After an import with `"holder": ""` or `"holder": 7`, each claim got `pallet_held`, and no `release_pallet` could name that holder.
- **Cause.** Every value but `null` is a claim, and `pallet_rule` did not check the field.
- **Fix.** The rule rejects a new `holder` that is empty or not text.
- **Cost.** Such a file must be corrected. A stored value stays until an import sets it to `null`.
- **Why the checks missed it.** They varied only `location`, `sku` and `received_at`.
- **Test.** `ImportedPalletTest.unusableFieldIsRejectedUnlessItIsAlreadyStored`.
