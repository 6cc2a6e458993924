# A shipment within one partition fails if its receipt commits first

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site ships a pallet to its own partition, which another site shares. That site's receipt is rejected with `already_exists`. The shipment then commits, and waits with the title until the pallet is scanned again.
- **Cause.** Until the shipment commits, the partition has the pallet.
- **Fix.** The early receipt has the same arguments and finds the same records as a mistaken scan, so no rule can reject only the second. Both are now `merged`, and change no pallet: they wait in `pending_receipt/ID`, and the matching shipment completes the move.
  A scan at the pallet's own location, which is what a repeated scan is, still gets `already_exists`.
- **Rejected.** In the `handover/` record, mistaken scans would fill its 16 entries, and one could take the title of a later shipment from another partition.
- **Limit.** Until the shipment commits, the pallet is at its old location. If the receipt names that very location, it is rejected as a repetition, and must be scanned again after the shipment.
- **Why the checks missed it.** The workload has such shipments, but the checker's model rejects the receipt too.
- **Test.** `HandoverTest.receiptCanPrecedeAShipmentWithinOnePartition` and `mistakenReceiptMatchesNoShipmentToAnotherPartition`.
- **Open.** The remaining case is a known issue. `HandoverTest.earlyReceiptWithinOnePartitionCanNameTheOldLocation` is an expected failure.
