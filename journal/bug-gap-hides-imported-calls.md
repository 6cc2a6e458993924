# After a gap, an import repeats the calls that a late site holds

- **Found by** an independent tester (a model), who attacked the [fleet's call ledger](bug-import-ledger-is-local.md).
- **Symptom.** A file of calls is imported at a site, and a restore loses those commits. The gap is confirmed while that site is cut off. A longer file is then imported at headquarters with status 0. When the site returns, the shared rows are received twice. The gap report lists only the ledger's own writes, as `verdict_changed`.
- **Cause.** The restore rolls the ledger back with the calls. The site resubmits its claim and its calls, and the calls do not depend on the claim. The local ledger of 0.7.0 survived a restore, but knew only one machine's imports.
- **Fix.** The ledger is complete again once every node has resubmitted. Until then, `import --procedure` refuses to start. Nobody can know which calls a cut site holds, so the only other way is to reject that site's committed calls when it returns. Keeping the local ledger too would refuse the calls that headquarters really lost, and tell the admin to remove those rows.
- **Cost.** Until [the gap has ended](bug-ended-gap-refuses-imports.md), each import of calls reads the gap report at headquarters. It is refused while that misses a node or is unreachable, unless the admin passes `--allow-missing-nodes`. After a restart of all members, the report also misses the cut sites that were never forked.
- **Test.** `ImportAfterGapTest`, which was an expected failure.
