# A cut site's deletion of a stock record destroyed the units received meanwhile

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site deleted a record with 0 units, and headquarters received 100. After the heal the record was gone, and nothing was listed.
- **Cause.** `stock_rule` applied an import as a count, but skipped deletions.
- **Fix.** A deletion is a count of 0. The record is deleted unless that count leaves units. A second tester found that the count's id then vanished with the record, so two deletions removed the same units twice. A marker now keeps it.
- **Cost.** A site's deletion can be rejected or listed as a count is. A deletion leaves a marker, which a count or import of an uncounted record reads.
- **Why the checks missed it.** No test deleted stock at a site.
- **Tests.** `CountTest.deletionAtACutSiteKeepsTheUnitsThatItsNodeHadNotSeen` and `deletionThatCrossesACountIsRejectedAndADeferredOneIsListed`.
