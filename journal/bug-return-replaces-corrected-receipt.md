# A returning pallet replaces the correction of its earlier receipt

- **Found by** `PhysicalGoodsTest`, with the [fix for late corrections](bug-pallet-has-two-titles.md).
- **Symptom.** A hub mistypes a receipt, ships the pallet onward, and corrects the receipt while the source is still cut. The pallet then returns to the hub. When the source's shipment commits, the title stays in `handover/`, and the pallet stays provisional. Nothing is listed.
- **Cause.** Without its shipment, the correction is a provisional pallet. The next receipt replaces that, as it must if the provisional receipt was itself mistyped. The records are the same in both cases.
- **Not tried.** The handover could keep replaced receipts until the title arrives. That changes its record, `handover_rule` and the checker's model.
- **Workaround.** Scan the corrected receipt again, and then the receipt of the return.
- **Open.** `HandoverTest.titleFollowsAPalletThatReturnsBeforeItsCorrectedReceiptIsMatched` is an expected failure.
