# The dashboard's retry did not show what it was granted

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** At a cut site, the retry of a reservation of 5 units got 2, and the page said only "Sent again". It committed as predicted, so it was never listed. The retry of `book_next_slot` said "Done as requested" without the dock that it had booked.
- **Cause.** The page dropped the outcome and result of a tentative reply, and the result of an applied one.
- **Fix.** It shows both for every retry that has run, and says if headquarters has yet to decide.
- **Cost.** None.
- **Why the checks missed it.** The browser's only retry was rejected.
- **Test.** `check-dashboard.ts`, which `InterfaceFidelityTest.supervisorClearsUpAfterAnOutage` runs.
