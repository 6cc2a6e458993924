# A catalog change did not replay the pending writes that it changed

- **Found by** an independent tester (a model) of the site nodes.
- **Symptom.** After a new procedure version or a revocation, a restarted node and its peers had one CSN and one tail, but different records.
- **Cause.** Executions take versions, rules, rights and revocations from the catalog, outside their read sets. A full replay followed only the changes that somebody had thought of. A write that arrived during such a rebase also ran with the new catalog on the old view.
- **Fix.** Any change to the catalog's records replays the whole tail. Predictions use the published view's catalog until that rebase is published.
- **Alternatives.** Reading the catalog's keys in each execution costs every write several reads. A list of the changes that matter is what had failed.
- **Cost.** One replay of the tail for each rebase that changes the catalog, also for another site's topology or any revocation. Changes that arrive meanwhile share the next one.
- **Later.** [A filter](bug-catalog-change-stalls-drain.md) now selects the writes.
- **Why the checks missed it.** The oracle skipped the views during a catalog change, and the simulated changes rarely altered a pending write. It now checks those views.
- **Test.** `CatalogReplayTest`.
