# An edited export stopped at the rows that an earlier import had committed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Some edited stock rows were imported, and then a changed file that had them too. It stopped with "was changed after it was read", although nobody else wrote. The rejected chunk changed nothing.
- **Cause.** `put_records` skipped an outdated row only if it equalled the stored record, in which `stock_rule` had set `count_id` and `count_time_ms`. The rules of reservations, pallets and bookings also add, keep or remove fields.
- **Fix.** It runs the rules on such a row, discards their effects, and skips the row if the result is the stored record, apart from the rules' `generated_fields`. The import's chunks and its id are unchanged.
- **Wrong first version.** A row with some fields is merged into the stored record, which hides another writer's change. Its edit of a generated field was then skipped silently. Such a field now has to match, unless the rule replaces it.
  A second tester found the same for a whole row's `holder_principal`. There it may differ only if all generated fields do, as after a new claim.
- **Rejected.** Ignoring a list of fields without running the rules would need `holder_site` and `expires_at` in that list, and so could skip a real edit.
- **Cost.** Program format 4 and link protocol 5. Only rules of that format take part, so logged writes keep their verdicts. An outdated row costs one run of its rules, within a second budget of 32,000,000 steps.
- **Why the checks missed it.** They repeated only rows that no rule changes.
- **Tests.** `CountTest.editedStockRowCanBeImportedAgain` and `EditedExportTest`.
