# A returning pallet replaced the correction of its earlier receipt

- **Found by** `PhysicalGoodsTest`, with the [fix for late corrections](bug-pallet-has-two-titles.md).
- **Symptom.** A hub mistyped a receipt, shipped the pallet onward, and corrected the receipt while the source was still cut. The pallet then returned to the hub. When the source's shipment committed, the title stayed in `handover/`, and the pallet stayed provisional. Nothing was listed.
- **Cause.** Without its shipment, the correction is a provisional pallet. The next receipt replaces that, as it must if the provisional receipt was itself mistyped.
- **Fix.** The hub's shipments without a title keep the replaced ids in `replaced_ids`. Such an id matches a shipment only while that leg's own receipt matches none, and the field ends when the title passes.
- **The other order.** `ImportInvariantTest` then showed that a correction after the return replaced the return's receipt, and left a provisional pallet that no title could reach. A receipt that passes a title onward now leaves the present receipt alone.
- **Two more orders.** `PhysicalGoodsTest` had excused this bug, and never corrected a receipt after the return. Without those exclusions, seeds 23 and 135 failed: a correction that precedes its title replaces the return's receipt.
  When the title arrives, the last replaced receipt now counts again. The title takes the leg with `replaced_ids` first, even if the pallet has left again under the correction. Otherwise it skipped that leg, and a recall did not list it.
- **Limit.** If the last replaced id was itself mistyped, it stays in `handover/` as an unmatched receipt. The write is listed as `receipt_corrected`.
- **Cost.** Only a receipt that replaces another one does more work.
- **Tests.** `PhysicalGoodsTest`, `HandoverTest.correctionBetweenAReturnAndTheTitleKeepsTheReceiptOfTheReturn`, `HandoverTest.titleFollowsAPalletThatReturnsBeforeItsCorrectedReceiptIsMatched`, `correctionAfterAReturnKeepsTheReceiptOfTheReturn` and `replacedReceiptTakesNoTitleFromAShipmentWhoseOwnReceiptIsRight`.
