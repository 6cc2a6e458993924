# Some reservations never expired

**Found by** a review of the manual against the brief, and reproduced by an independent tester (a model).

**How it showed.** The units of a reservation stayed reserved for good once its principal was revoked, or an import had changed it.

**Causes.** A scheduled call of a revoked principal is rejected, which is right for a thief's plans but also stopped the return of what the thief held. An import gave the reservation a new id, which the
pending timer does not match, and so the rule removed `expires_at`.

**Fix.** The two expiry procedures have `run_after_revocation`; other calls are rejected as before. `reservation_rule` keeps `expires_at` and schedules the expiry of the new holding.

Running the expiry with the rights of headquarters would also cover a retired or moved site. But an imported order can name any partition in its lines, so a site could then add stock where it may not write.
That expiry has [its own fix](bug-expiry-needs-right-of-site.md).

**Cost.** One scheduled call for each imported reservation that expires. Reservations whose expiry 0.2.0 rejected or removed must be released by hand.

**Why the checks missed it.** It was the documented behaviour.

**Tests.** `ScheduledCallTest.holdOfARevokedPrincipalExpires`, `holdThatAnImportChangedExpires` and `ImportRuleTest.importSchedulesTheExpiryOfEachReservation`.
