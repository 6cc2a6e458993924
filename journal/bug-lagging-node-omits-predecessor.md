# A lagging node showed a write without its predecessor

- **Found by** simulator seed 91001846, and then shown on real processes by an independent tester (a model).
- **Symptom.** One scan had the effect of a linked write, and not that of its predecessor, which had committed through another site.
- **Cause.** A write awaits a CSN if its predecessor was decided through another replica set. The test for that compared the set's *last* sequence of the session, so a later write of the old session hid the fact.
- **Fix.** `SessionOrder` looks for that very sequence among the set's verdicts. At ffac2f10 the seed fails, and with only this change it passes.
- **Alternatives.** Awaiting a CSN in every linked write would take site scope from the first write after each start of a client.
- **Cost.** None.
- **Why the checks missed it.** The oracle was right, but the case needs a restored outbox, a roaming device and a lagging peer in one seed.
- **Test.** `LinkedSessionTest.successorOfAnotherSitesWriteAwaitsItsCsn`.
