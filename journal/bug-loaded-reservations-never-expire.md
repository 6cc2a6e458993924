# Loaded reservations never expired

An independent tester (a model) loaded a reservation with `expires_at`. Its expiry was rejected, and its units stayed reserved, in two cases: it was due before `apply-topology`, or the partition had an owner.

Both have one cause. The loader schedules calls as headquarters, before the fleet has a topology. So a call could run while its holder's site was unknown, and could never write an owned partition.

Loading a partition as its owner would need the topology at the time of the load, which is optional and may still change. The loader marks each call with its partition instead. The scheduler leaves a marked call until the fleet has a topology,
and the call then runs as the partition's owner, like one that an import at that site has scheduled. No earlier record has the mark, so no stored command changes its result.

`BulkImportTest.fleetStartsWithTheRecordsAndIndexEntriesOfAnOrdinaryImport` has a reservation with both triggers.
