# `import --procedure` repeated calls that its ledger did not see

- **Found by** reading (another machine or account), and by an independent tester (a model), who showed three more cases on one machine.
- **Symptom.** With status 0, rows were received twice: when a second admin ran the same file; when a longer file was imported at headquarters while a cut site held the calls; and when an interrupted import was resumed after its remaining rows had been imported separately.
- **Cause.** The [ledger](bug-corrected-file-repeats-calls.md) was a local file, and a session belongs to one principal. A 404 from any node counted as "never arrived". A resumed import was not checked.
- **Fix.** The ledger is in the commit group's partition `_imports`, behind the built-in procedure `track_imported_calls`. The command checks all undecided calls, claims each batch before it sends it, and releases the rejected calls afterwards. A claim is atomic, so two imports cannot both get a call. The calls of an interrupted batch count as unsent only if their principal looks them up and finds them rejected, or absent at headquarters after being sent nowhere else. Otherwise the command refuses, and names the import to finish.

| Where to keep it | Outcome |
| --- | --- |
| Ordinary records | They would show in scans, exports and watches, and a site may lack the right to write them |
| `_system` | Every site would hold them, and each batch would change the catalog |
| The write log | It keeps hours, and sites cannot read it |
| An internal partition, read through a write's result | Chosen. It works at a site too, and a restore rolls it back with the calls |

- **Cost.** Three more commits for each 1,000 calls, and one record for each call for 7 days. Later claims delete the expired ones. These writes appear in the write log, also those of a dry run. The procedure needs feature version 3; until then the local ledger serves as before.
- **What remains.** [Two simultaneous imports](bug-simultaneous-imports-share-calls.md) and [an import after a gap](bug-gap-hides-imported-calls.md) needed fixes of their own. The calls of a reverted import still count as made, so repeating them needs `--run`.
- **Tests.** `ImportLedgerTest`, and `anotherAdminRepeatsNoCall` and `resumedImportRepeatsNoCallOfALaterOne` of `CommandLineTest`.
