# A stock change that crossed a deletion was not listed

- **Found by** an independent tester (a model) of the fix in [bug-site-deletion-loses-stock.md](bug-site-deletion-loses-stock.md).
- **Symptom.** A cut site received 3 units while headquarters deleted the never counted record. The receipt had no `concurrent_count`, as it has after a count of 0.
- **Cause.** Only counts read the deletion's marker.
- **Fix.** A stock change that finds no record observes the marker, and builds the new record from it.
- **Cost.** One more read if the record is absent. The procedures that change stock have new versions.
- **Why the checks missed it.** They crossed a deletion only with counts and deletions.
- **Test.** `CountTest.additionIsListedOnlyIfItsSiteHadNotSeenTheDeletion`.
