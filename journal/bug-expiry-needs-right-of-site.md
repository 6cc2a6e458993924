# A reservation did not expire once its site was retired or had lost the right

- **Found by** a review (by a model), as the rest of [a fix](bug-reservation-never-expires.md). Release 0.2.0 behaved alike.
- **Symptom.** The expiry was listed as `scheduled_call_rejected`. The units stayed reserved until a supervisor at headquarters released them.
- **Cause.** A scheduled call ran with the present rights of the site that scheduled it.
- **Fix.** The two expiry procedures have `run_with_former_rights`. The catalog already keeps a site's removed rights, also after its retirement, so the call gets those.
  Its record lists the ones that the scheduling write lacked too, which stay denied. Only a program of format 5 has the option, so logged commands keep their effects, and no command version is needed.
- **Rejected.** With the rights of headquarters, a site could import an order whose lines name any partition, and so add stock where it may not write.
  The CSN of the scheduling write would be shorter than a list, but a recovery repeats a removal at another CSN.
- **A new owner.** At first the expiry was still rejected in a partition that another replica set had come to own, since nobody else may change an owner's predictions. It now does what a revert does (`OwnerSeals`).
  A run that would change such records only marks them, which gives the owner's later predictions fleet scope, and queues the call for the owner's seal. The next run applies it and removes the marks.
  That needs write format 6, and the expiry waits while the owner is cut off. The first run's result has `postponed: true`.
- **Cost.** Program format 5 and link protocol 6. A call that an earlier pack scheduled has no list, and gets all former rights of its site. Expiries that were already rejected do not run again.
- **Why the checks missed it.** It was the documented behaviour.
- **Tests.** `ScheduledCallTest.holdExpiresAfterItsSiteIsRetiredOrLosesTheRight`, `holdOfACutSiteThatLostTheRightWaitsForItsPick`, `ExpiryRightsTest` and `ExpiryAtNewOwnerTest`.
