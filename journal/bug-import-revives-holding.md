# A cut site's import recreated a reservation that another site had picked

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** A cut site imported a reservation with one more field, and picked it. Another site had picked it meanwhile. Both picks committed, and nothing was listed.
- **Cause.** Only `stock_rule` observed. For the other rules, an import that changed a holding at its site could create it, or replace another, at its commit.
- **Fix.** The rules of reservations, pallets and bookings observe the holding: its id, a reservation's quantity, a held pallet's location and a booking's slot. That of a dock's day observes how many entries the import adds. An import that would change it is rejected with `holding_changed` if those differ.
  One that could not observe is listed as `holding_unobserved`.
- **Cost.** A site's import uploads about 10 bytes more for each such record, and 60 for a booking that exists. An inline write still acts on the state at its commit, which its own `check` can test.
- **Why the checks missed it.** `ImportInvariantTest` checks the stored records, and the revived reservation was a valid one.
- **Test.** `ImportedHoldingTest`.
