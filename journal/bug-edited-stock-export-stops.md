# An edited stock export stops at the rows that an earlier import committed

This bug is open.

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Some edited stock rows are imported, and then a changed file that has them too. It stops with "was changed after it was read", although nobody else wrote. The rejected chunk changes nothing.
- **Cause.** `put_records` skips an outdated row only if it equals the stored record, in which `stock_rule` has set `count_id` and `count_time_ms`.
- **Why it is open.** No fix was built. `put_records` cannot tell a rule's fields from another writer's. If the import named them, or left such rows out, its chunks and so its id would change, and an import that was begun earlier would repeat its other rows.
  Export the named record again.
- **Why the checks missed it.** They repeated only rows that no rule changes.
- **Test.** `CountTest.editedStockRowCanBeImportedAgain`, an expected failure.
