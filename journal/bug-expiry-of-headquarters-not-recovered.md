# A recovery lost the expiry of headquarters' reservation

- **Found by** an independent tester (a model) of restores.
- **Symptom.** The holder's next reservation was rejected, although every node had reported.
- **Cause.** Two. Only the first site that could read the partition kept the run, and that site was cut. And an owner that the admin had set again forbade the calls that had preceded it.
- **Fix.** A run is also kept by the sets whose seals it requests, and only by the set whose seal it awaited. A second tester (a model) showed that a further copy of the latter overtakes a late site's pick. A recovered call that had not been forbidden ignores owners. A copy at every reader was rejected: it would multiply the records and the reports by the number of sites.
- **Cost.** One more record for such a run.
- **Why the checks missed it.** In the equivalence seeds, every site has caught up before the loss, and only sites reserve.
- **Test.** `RecoveryEnvironmentTest.expiryOfHeadquartersReservationIsRecovered` and `recoveredExpiryDoesNotOvertakeThePickOfALateSite`.
