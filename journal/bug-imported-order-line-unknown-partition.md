# An imported order line can name an unknown partition

This bug is open.

- **Found by** an independent tester (a model) of the freight fixes.
- **Symptom.** A reservation whose line has the partition `regoin-01` is imported without an error. A site's `release_stock` is refused with 403. Headquarters' commits, and adds the units to a stock record in `regoin-01`.
- **Cause.** `put_records` checks only its own partition, and `reservation_rule` only that a line's partition is nonempty text.
- **Why it is open.** No fix was built. Only a parameter can require that a partition exists, so the rule would need a new function of the procedure language, and with it a new program format.
  Requiring the line's stock record instead would reject an order that is imported before another partition's stock, as when a cluster is copied partition by partition.
- **Remedy.** Import the reservation again with the right partition before it is released. After a release, move the units with `transfer_stock` at headquarters.
- **Why the checks missed it.** They imported only lines of known partitions.
- **Test.** `ImportRuleTest.importedOrderLineNeedsAKnownPartition` is an expected failure.
