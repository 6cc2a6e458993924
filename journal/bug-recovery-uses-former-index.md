# A recovery used the former definition of a redefined index

- **Found by** an independent tester (a model) of restores.
- **Symptom.** Calls that had looked a record up in the new index were rejected.
- **Cause.** An admin could not repeat the redefinition, since `drop_index` is refused before a recovery.
- **Fix.** The nodes report the indexes that were registered after the fork point. If one has another definition in the catalog, the replay drops and registers it at its old position (`recovery.IndexRedefinitions`). Allowing the drop would have rejected the readers of the former definition. A definition that was itself replaced is on no disk. An index that the admin has registered since the restore stays: a second tester (a model) showed that the first version of this fix replaced it by an older definition, and that an undo must repeat a recovery's redefinition too.
- **Cost.** The replay waits for the build.
- **Why the checks missed it.** The seeds change indexes only with an archive.
- **Test.** `RecoveryEnvironmentTest.redefinitionOfAnIndexIsRepeatedAtItsPosition` and `indexOfTheAdminOutlivesAnOlderReportedDefinition`.
