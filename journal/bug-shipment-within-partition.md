# A shipment within one partition failed if its receipt committed first

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site ships a pallet to its own partition, which another site shares. That site's receipt is rejected with `already_exists`. The shipment then commits, and waits with the title until the pallet is scanned again.
- **Cause.** Until the shipment commits, the partition has the pallet.
- **Fix.** The early receipt has the same arguments and finds the same records as a mistaken scan, so no rule can reject only the second. Both are now `merged`, and change no pallet: they wait in `pending_receipt/ID`, and the matching shipment completes the move.
  A repeated scan still gets `already_exists`. At first that meant any scan at the pallet's own location, which rejected an early receipt there. Now its id must also be in `received_pallet/ID`, to which a shipment that completes a pending receipt adds it.
- **Rejected.** In the `handover/` record, mistaken scans would fill its 16 entries, and one could take the title of a later shipment from another partition.
- **Limit.** Until the shipment commits, the pallet is at its old location. An early receipt that reuses both the location and an earlier shipment id equals a repeated scan, and is rejected.
- **Cost.** One read for a receipt that finds its pallet at the same location.
- **Why the checks missed it.** The workload has such shipments, but the checker's model rejects the receipt too.
- **Test.** `HandoverTest.receiptCanPrecedeAShipmentWithinOnePartition`, `earlyReceiptWithinOnePartitionCanNameTheOldLocation` and `mistakenReceiptMatchesNoShipmentToAnotherPartition`.
