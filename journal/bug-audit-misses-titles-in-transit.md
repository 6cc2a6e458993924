# `audit-pallets` missed two duplicates that were both in transit

- **Found by** a tester (a model), by reading.
- **Symptom.** Two titles of one pallet from an earlier release were not listed if both were shipments in `handover/`.
- **Cause.** `pallet_audit` looked for other titles only if the audited partition had a `pallet/` record.
- **Fix.** For `audit_pallets`, each shipment with a title counts too, also two in one record.
- **Cost.** One more comparison when a pallet is created or leaves a partition.
- **Test.** `DuplicatePalletTest.auditFindsDuplicatesThatAreAllInTransit`.
