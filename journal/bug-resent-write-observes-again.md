# A resent write observed the state again

**Found by** an independent tester (a model) of the freight rules.

**How it showed.** A node that was cut off acknowledged a pick in time. The scanner later resent it to another node, which had seen the reservation expiring; that copy committed first and was rejected. In the same way a
resent pick consumed a reservation that had replaced its own, and a resent count erased another site's reservation.

**Cause.** Each node that accepts a copy evaluated `observe` for itself, and the first copy to commit decides. Only the client knows of both copies.

**Fix.** A tentative acknowledgement has the opaque field `observations`: the values, their procedure version, the site, and whether the write was deferred. Both clients store the first that they get before they report the
acknowledgement, and send it with every retry. The copy then observes nothing itself. `first_site()` lets it change a holding of the first site, if the caller's token is valid there, so it grants nothing new.

Not resending an acknowledged write would stop a roaming scanner until the cut site returns. Nodes share no key with which to sign the field, and the manual already required that an observation grant nothing.

**What remains.** If the acknowledgement is lost, the client was told nothing, and the next node observes anew. So does one that resolves a version with another `observe` or `choose`, since the values would mean something else there. Any other version takes them.

**Cost.** About 40 bytes in such a reply, and one more outbox write for each acknowledged batch. Write format 3 has two more context flags.

**Why the checks missed it.** The checker's model follows the verdict wherever a rule depends on what a site saw, and `ExpiringHolds` never resends.

**Tests.** `ResentObservationTest`, `UnansweredAttemptTest.resendFromAReopenedOutboxHasTheFirstObservations` and its counterpart in `unanswered-attempts.test.ts`.
