# Half of all bulk loads could not found a fleet

An independent tester (a model) loaded a single partition named `global`. `create-group --from` then failed with a `MalformedDataException`, while a partition named `leeds` worked.

The backup kept the loader's progress as the store's metadata. A member reads that as `StoreMetadata`, whose first format has the same version number and ends in pairs of varints. So it parsed whenever the progress had an even number of them, as in every test.

The loader now takes the backup from a linked copy of its store, in which the metadata is empty. `OfflineLoaderTest.backupHasTheMetadataOfAMember` has both parities.

`admin restore` also accepted a loader's backup, whose history no site follows. It now refuses one, which `BulkImportTest` checks.
