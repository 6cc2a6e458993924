# A deferred write acts on a later holding of its principal

This bug is open. No fix has been tried.

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A node that lags defers a pick. The same principal releases the reservation in another session, and uses its id again. The pick consumes the new reservation.
- **Cause.** The node's view may lack the caller's own holding, so `check_holding` accepts any holding of that principal.
- **The fix that it needs.** The holding would have to record its session and sequence, so that only one which precedes the write is accepted.
- **Test.** `HolderTest.deferredPickDoesNotTakeALaterReservationOfItsPrincipal` is an expected failure.
