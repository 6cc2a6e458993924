# A fleet's export could not be loaded while a pallet was in transit

- **Found by** an independent tester (a model).
- **Symptom.** `import --bulk` refused the unchanged output of `export --all-partitions` with `handover_changed`. That record was the pallet's only copy.
- **Cause.** The load ran the rules that keep an import from creating a title in a running fleet.
- **Fix.** A row under `handover/` or `title/`, or of a provisional pallet, is loaded without those rules if its `exported_version` matches its value. An edited or new one is still refused.
- **Cost.** None.
- **Test.** `BulkImportTest.exportWithPalletsInTransitFoundsAFleet`.
