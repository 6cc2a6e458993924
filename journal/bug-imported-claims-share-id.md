# A release freed the wrong one of two imported claims

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** One import had a holder's claim of P1, and its claim of P1 with the alternative P2, which had got P2. The second claim's arguments released P1.
- **Cause.** The [claims of one import](bug-imported-holding-has-no-id.md) have the same `holding_id`, and `release_pallet` took the first pallet with the observed id.
- **Fix.** It looks for that id only among the claims that fit its arguments, and then the imported ones without a principal, which a first version forgot. If only another claim has the id, the release is ambiguous. Distinct ids would not have helped the claims that are already stored.
- **Cost.** None.
- **Why the checks missed it.** No test imported two claims of one holder.
- **Test.** `ImportedHoldingTest.releaseTellsApartTheClaimsOfOneImport`.
