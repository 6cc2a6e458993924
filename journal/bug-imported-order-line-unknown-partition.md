# An imported order line can name an unknown partition

- **Found by** an independent tester (a model) of the freight fixes.
- **Symptom.** A reservation whose line has the partition `regoin-01` is imported without an error. A site's `release_stock` is refused with 403. Headquarters' commits, and adds the units to a stock record in `regoin-01`.
- **Cause.** `put_records` checks only its own partition, and `reservation_rule` only that a line's partition is nonempty text.
- **The same kind.** Any call or inline write of headquarters could read or change a mistyped partition, and a read or scan at a commit node showed it as empty. An import also stored holders, locations and SKUs that no parameter accepts.
- **Fix.** `Transaction` rejects a write of headquarters that uses a partition which is neither in the catalog nor has a record. Reads are refused with 400, since both clients take a 404 for an absent record.
  Rules get `is_partition` and `is_name`. With `allow_unknown_partition` every partition counts, so a cluster can still be copied partition by partition.
- **Rejected.** A catalog record for each created partition would allow a refusal before the write is logged. But stored partitions have none, and one write cannot change both the catalog and records.
- **Cost.** A write to a partition of no site has a range read, so the commit group runs it in its turn. Such a partition ends with its last record.
- **Why the checks missed it.** They used only known partitions.
- **Tests.** `UnknownPartitionTest`, and in `ImportRuleTest` `importedOrderLineNeedsAKnownPartition`, `headquartersUsesOnlyPartitionsThatExist` and `importedNamesAreOnesThatAProcedureAccepts`.
