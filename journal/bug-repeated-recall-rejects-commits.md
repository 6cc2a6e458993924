# After a gap, a repeated recall or lifting rejected committed writes

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A gap lost a lifting, and the admin repeated it. Every shipment since the real lifting was then rejected. A repeated recall likewise rejected a claim that had committed with another result than predicted.
- **Cause.** A repeated change has a CSN above that of every lost write, so each of them seemed to precede it. The waivers also aimed at the prediction, not at the lost verdict.
- **Fix.** A resubmitted commit aims at its lost result. For it, and for a write whose accepted CSN the gap lost, the last waiver also sets aside the catalog's restrictions of the records that this result is about.
- **Limits.** The original CSN of a repeated recall is unknown, so the gap's earlier claims of its pallets are listed too. The report also [missed some liftings](bug-gap-omits-deleted-lifting.md).
- **Why the checks missed it.** The simulator draws no recall in its scenarios with gaps. That is still so.
- **Tests.** `QuarantineTest`.
