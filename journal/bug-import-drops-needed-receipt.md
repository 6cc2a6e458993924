# An import could drop the receipt of a provisional pallet

- **Found by** `ImportInvariantTest`, whose seeds shifted with [another fix](bug-shipment-within-partition.md).
- **Symptom.** One import removed a receipt from `handover/`, and gave the pallet without its field `provisional_receipt`. The pallet stayed provisional, and no title could reach it.
- **Cause.** `handover_rule` saw a pallet that needed no receipt. `pallet_rule` then restored the field.
- **Fix.** When it restores the field, `pallet_rule` requires the receipt or the title, and otherwise rejects the import with `handover_changed`.
- **The same seeds** found that an imported `pending_receipt/` without a location made `ship_pallet` fail with `evaluation_error`. Such a record now matches no shipment.
- **Cost.** Two reads for such an import.
- **Test.** `ImportInvariantTest`, whose seed 28 failed.
