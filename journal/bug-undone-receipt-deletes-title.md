# A cut site's undo of a receipt destroyed the pallet's title

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site received a pallet too early, deleted it, and received it again. The shipment committed first. The deletion then removed the confirmed pallet, unlisted, and the second receipt stayed provisional for ever.
  An import of only the provisional pallet's `location` dropped the title's fields in the same way.
- **Cause.** `pallet_rule` decided by the state at the commit whether an import concerned a provisional pallet.
- **Fix.** It observes that. A deletion that finds a title which its node had not seen is rejected with `handover_changed`, and a move keeps the title's fields. A deletion without an observation is listed.
- **The same mistake elsewhere,** found by reading: a site's deletion of a `handover/` record wrote off a shipment that it had not seen. It is rejected or listed alike.
- **Cost.** A site's import uploads 8 more bytes for each pallet. If the shipment commits before the first receipt, the second one gets `already_exists`, and the pallet has the first one's location.
- **Why the checks missed it.** The tests of provisional pallets imported only on the current state.
- **Tests.** `HandoverTest.undoneReceiptKeepsATitleThatItsSiteHadNotSeen`, `importedMoveOfAProvisionalPalletKeepsTheFieldsOfItsTitle`, `siteWritesOffOnlyAShipmentThatItHasSeen`, and the two of deferred deletions.
