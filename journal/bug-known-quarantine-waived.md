# A late write could take a pallet whose quarantine its site knew

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A cut site called "claim P, else Q", a procedure without a result. It lost P, and committed with Q, whose quarantine it knew. In the opposite case, a claim that had skipped a known quarantine was rejected when its alternative was quarantined later.
- **Cause.** The last waiver set aside the fields of all records, and an empty result equals any other.
- **Fix.** A field is waived only for a record that the predicted result names, or that is the only one which the call can change (`PredictedKeys`).
- **Alternatives.** A procedure does not know its CSN, so the field cannot store one. Storing each prediction's keys would be exact, but adds bytes to every pallet's upload.
- **Cost.** A late call that changes several pallets and names none in its result is rejected and listed, if one of them has the field. A recall has a CSN, and is not affected.
- **Also found.** `reserve_oldest_pallet` filtered only the first 8 titles, so it missed a good pallet behind 8 recalled ones. It now looks up 256 if one of the 8 is quarantined.
- **Why the checks missed it.** The simulator has no procedure that chooses a pallet without naming it, and its model follows the verdict for fields.
- **Tests.** `QuarantineTest`.
