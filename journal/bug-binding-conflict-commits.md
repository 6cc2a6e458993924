# A conflict that was reported as binding committed through another copy

- **Found by** an earlier independent check, once; then by an independent tester (a model), in 18 of 583 such writes that reached several nodes.
- **Symptom.** After a failover, the second node answered `conflict`, the scanner submitted a replacement, and both committed.
- **Cause.** The binding is stored in one copy of the write, and the first copy to commit owns the id.
- **Fix.** A node still logs the conflict as binding, but reports it only if no other copy can commit first.
  - By themselves, the nodes can know that for a bearer token that is valid at one site. The write must be *stable* (`EntryStability`): all nodes of the site hold it, the view has all that they accepted before, and none of that is another copy. A later copy then follows it in the commit order.
  - For any other token a connected node waits for the verdict, and a cut one answers `deferred`.
  - The field `attempt` covers the rest. `first` gets the conflict at once, and `after_conflict` binds a later copy, wherever it goes.
- **Alternatives.** A mark on resends alone would have left old and plain clients wrong by default. Declining only at a node that is alone leaves the race between connected nodes. Never reporting an unmarked conflict is simpler, but takes the feature from every scanner of release 0.2.0 at a cut site.
- **Limit.** A cut site cannot learn of a copy at another site. So a client without `attempt` that resends at another site under another bearer token, or a clone of an outbox, can still overturn a reported conflict, which is then listed. The only remedy would be to report none before the verdict.
- **Cost.** Without `attempt`, the reply to a conflict waits for the third node, which gets batches every 150 ms, or for the verdict, and at most `site.failure_timeout_millis`. At a cut site it is `deferred` while a node is down or the token is valid elsewhere, and its rejection is then listed. Other writes do not wait.
- **Why the checks missed it.** The simulated scanners made only uncontended writes binding. `BindingWriter` now sends contended ones to several nodes, with and without `attempt`.
- **Test.** `ReportedPredictionTest`.
