# An import at a site failed while one of its nodes was isolated

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `import --site` failed after 120 s, also when repeated, although the other two nodes got verdicts.
- **Cause.** The isolated node acknowledged the chunks, so the client had no reason to fail over.
- **Fix.** After a wait without any verdict, the importer resends the batch at the next node, with the observations of its first acknowledgement.
- **Cost.** The import takes 30 s longer. At a cut site each node gets a copy, which takes effect once.
- **Why the checks missed it.** The import's fault tests killed nodes, and isolated none.
- **Test.** `CommandLineTest.importLeavesAnIsolatedNode`.
