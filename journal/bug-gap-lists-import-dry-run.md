# A gap listed the dry run of an import

- **Found by** an independent tester (a model), by reading.
- **Symptom.** After a gap, the report and a site's exceptions listed a write of `track_imported_calls` as `verdict_changed`, although it belonged to a dry run.
- **Cause.** A dry run at a site asks the fleet's ledger by a write without an effect. The site resubmits it, and the restored ledger may answer differently.
- **Fix.** `GapWriter` lists no write with the ledger's action `check`.
- **Cost.** None.
- **Test.** `ImportCheckGapTest`.
