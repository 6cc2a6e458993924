# A deferred write acted on a later holding of its principal

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** A node that lagged deferred a pick. The same principal released the reservation in another session, and used its id again. The pick consumed the new reservation.
- **Cause.** The node's view may lack the caller's own holding, so `check_holding` accepted any holding of that principal.
- **Fix.** It accepts only a holding that an earlier write of the same session made, or of the session of the write's predecessor. A holding's id is a hash of its session and sequence, so the function `is_earlier_write` tries the last 65,536 sequences of each.
- **Rejected.** Storing the session and the sequence would enlarge every reservation, claim and booking.
- **Cost.** Program format 7. Only a deferred write that finds another holding than its node saw computes the hashes. If that holding comes from an unrelated session of the principal, the write now gets `holding_changed` and is listed, as it would be if the node had not deferred it.
- **Tests.** `HolderTest.deferredPickDoesNotTakeALaterReservationOfItsPrincipal` and `deferredPickTakesOnlyAHoldingOfAWriteThatPrecedesIt`.
