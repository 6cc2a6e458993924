# Two simultaneous imports of one principal can both make a call

- **Found by** the author of the [fleet's call ledger](bug-import-ledger-is-local.md), by reading.
- **Symptom.** Import A has claimed a batch at headquarters and not yet sent it. Import B, of the same principal and with one of those rows, starts there. Both make the call.
- **Cause.** B finds no trace of A's calls, takes A for interrupted, and releases them. A's calls do not depend on its claim.
- **Status.** Open. Refusing B would close it, but then an import that failed before it sent anything would block its corrected file. Taking A's write ids with `noop` would keep A from resuming. A fix needs calls that the commit group rejects without their claim.
- **Test.** `CommandLineTest.simultaneousImportsMakeACallOnce`, which is expected to fail.
