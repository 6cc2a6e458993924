# A cut site's undo of a receipt destroyed the pallet's title

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut site received a pallet too early, deleted it, and received it again. The shipment committed first. The deletion then removed the confirmed pallet, unlisted, and the second receipt stayed provisional for ever.
  An import of only the provisional pallet's `location` dropped the title's fields in the same way.
- **Cause.** `pallet_rule` decided by the state at the commit whether an import concerned a provisional pallet.
- **Fix.** It observes whether the pallet has a title. If one has arrived that its node had not seen, a deletion is rejected with `handover_changed`, and any other import keeps the fields to which it gives no value.
  A site's deferred or inline write has no observation, and may be meant for that title, so it runs, and is listed if it drops a field. Rules have the parameter `is_inline` for that.
- **Incomplete first version.** It observed whether the pallet was provisional, and recognized a move by its field names. A second tester lost the title behind a deferred receipt, with an inline write, and with an empty cell.
- **The same mistake elsewhere,** found by reading: a site's deletion of a `handover/` record wrote off a shipment that it had not seen. It is rejected or listed alike.
- **Cost.** A site's import uploads 8 more bytes for each pallet. If the shipment commits before the first receipt, the second one gets `already_exists`, and the pallet has the first one's location.
- **Why the checks missed it.** The tests of provisional pallets imported only on the current state.
- **Tests.** `HandoverTest.undoneReceiptKeepsATitleThatItsSiteHadNotSeen`, `importedMoveOfAProvisionalPalletKeepsTheFieldsOfItsTitle`, `siteWritesOffOnlyAShipmentThatItHasSeen`, `importKeepsAnUnseenTitleOrIsListed`, and those of deferred and inline deletions.
