# An admin's write overtook the recovered ones

- **Found by** an independent check (a model) of the promises.
- **Symptom.** An admin's program could write ahead of its own session's recovered writes, and its retry of an undone write took effect.
- **Cause.** The gate exempted the role, although the runbook needs only catalog changes.
- **Fix.** Before the authorization only catalog changes commit, and during an undo only `recover_history`. That also refuses `authorize-history`, which would have dropped the undo's staged writes.
- **Cost.** A restored group takes no data write until it is authorized.
- **Why the checks missed it.** The manual excused it, and tests relied on it.
- **Test.** `RecoveryEnvironmentTest.adminMayOnlyChangeTheCatalogBeforeTheRecovery` and `undoneWriteCannotBeRepeatedBeforeTheRecovery`.
