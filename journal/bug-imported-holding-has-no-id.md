# A pick consumed another imported reservation

**Found by** an independent tester (a model) of the freight rules.

**How it showed.** A cut site picked an imported reservation of red units. Headquarters released it and imported one of blue units under the same id. The pick consumed those, unlisted.

**Cause.** Only an import that changed a reservation gave it a `holding_id`. New reservations, bookings and claims had none, so all of them looked alike.

**Fix.** Their rules give each one the import's id. `release_pallet` recognized an imported claim by its missing id, and now does so by its missing `holder_principal`.

**Cost.** One more field. Holdings that earlier releases imported still have no id, but their successors do.

**Why the checks missed it.** No workload imports holdings.

**Test.** `ImportRuleTest.eachImportedHoldingHasItsOwnId`.
