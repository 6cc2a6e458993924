# A reservation does not expire once its site is retired or has lost the right

This bug is open.

- **Found by** a review (by a model), as the rest of [a fix](bug-reservation-never-expires.md). Release 0.2.0 behaved alike.
- **Symptom.** The expiry is listed as `scheduled_call_rejected`. The units stay reserved until a supervisor at headquarters releases them.
- **Cause.** A scheduled call runs with the present rights of the site that scheduled it.
- **Rejected.** With the rights of headquarters, a site could import an order whose lines name any partition, and so add stock where it may not write.
- **Left to try.** No fix was built. The call could store the partitions that its site could write when it was scheduled, and a procedure with `run_after_revocation` could run with those, except for one that another site now owns.
  That changes the call's record and its execution, so it needs a new command version.
- **Test.** `ScheduledCallTest.holdExpiresAfterItsSiteIsRetiredOrLosesTheRight`, which is expected to fail. It also checks the release.
