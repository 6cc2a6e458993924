# A shipment within one partition fails if its receipt commits first

This bug is open.

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site ships a pallet to its own partition, which another site shares. That site's receipt is rejected with `already_exists`. The shipment then commits, and waits with the title until the pallet is scanned again.
- **Cause.** Until the shipment commits, the partition has the pallet.
- **Why it is open.** The early receipt has the same arguments and finds the same records as a mistaken scan of a pallet that never left, which must get `already_exists`. So no rule can accept only the first.
  Refusing such shipments would not make them work in either order, and would break the programs that commit them in the right one. `move_pallet` moves a pallet within a partition in one write.
- **Why the checks missed it.** The workload has such shipments, but the checker's model rejects the receipt too.
- **Test.** `HandoverTest.receiptCanPrecedeAShipmentWithinOnePartition`, an expected failure.
