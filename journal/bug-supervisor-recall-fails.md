# A supervisor's `recall place --index` fails after placing the recall

- **Found by** an independent tester (a model), before release 0.8.0. The [new count](bug-recall-audit-is-incomplete.md) caused it.
- **Symptom.** The command ended with "partition _system is internal" and status 1, without the count or its warnings. With an admin's token, a repetition reported that no pallet was selected, although one retained the recall after a late change of its lot.
- **Cause.** The count read the index's definition from the catalog, which only an admin may read. It also ignored `retained_restrictions`.
- **Fix.** A member's status has the `id` and the index's `fields` of each selection. The command compiles those fields, and counts a pallet that retains one of those ids.
- **Cost.** A member of release 0.7.0 has neither field, so the command counts nothing there and says so.
- **Test.** `SupervisorRecallTest`.
