# A write that was resent at another site acted for that site

- **Found by** an independent tester (a model) of the fix in [bug-resent-write-observes-again.md](bug-resent-write-observes-again.md).
- **Symptom.** A cut site acknowledged a reservation and its pick. The scanner resent the reservation at a second site, which became its holder. The expiry awaited only that site's seal, and returned the picked units to stock.
  A resent count was rejected with `count_unobserved` whenever either site had ever deferred a change of that stock.
- **Cause.** Only the holder check used `first_site()`. New holdings and the entries of `deferred_writes` used `site()`. A call without observations, such as a claim, had no first site at all.
- **Fix.** The pack uses `first_site()` for both, and every tentative acknowledgement of a write that may change records has `observations`.
- **Second fix.** The first site counted only for a token that was valid there, since a client could name any. The acknowledgement's proof now covers the site, so it counts for any token, and for that write alone.
- **What remains.** If the acknowledgement was lost, only the cut site knows of the first copy, so the holding is the second site's. The first site's writes on it are then rejected and listed. guarantees.md states that bound.
- **Cost.** About 35 more bytes in those replies.
- **Why the checks missed it.** The earlier tests resent picks and counts, but no write that creates a holding. No simulated scanner resends a reservation that expires.
- **Test.** `ResentObservationTest.holdingBelongsToTheFirstSite`, `firstSiteNeedsItsProofOrACredentialThatIsValidThere`, `countComparesTheDeferredWritesOfItsFirstSite` and `countDetectsItsSitesDeferredWriteThatCommittedThroughAnotherSite`.
