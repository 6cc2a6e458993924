# A `latest` read at a site shows a recalled pallet without its recall

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A site behind a slow uplink answered a `latest` read with CSN 109 and no `restriction`, although the pallet had been recalled at that CSN.
- **Cause.** The commit group read the record, and the site added the restrictions of its own, older catalog. The same held for a read that a peer answered, and for a lifted recall.
- **Fix.** The node that reads a record finds the restrictions that were in force at the record's CSN, and sends them at the end of its reply (`RecordResult.withRestriction`). A node of an earlier release ignores them.
- **Test.** `StaleNodeTest.latestReadAtALaggingSiteShowsTheRecallOfItsOwnCsn`.
- **Cost.** One byte for each record of such a reply.
