# A recovery rejected an expiry whose site got and lost its right after the backup

- **Found by** an independent tester (a model) of the freight procedures.
- **Symptom.** The reservation was recovered, but its expiry got `scheduled_call_rejected`. Another site's committed reservation of those units then got `insufficient_stock`.
- **Cause.** A recovery grants a missing right only to a site's write that ends as `forbidden`. A scheduled call runs in a write of headquarters, which applies and has the rejection in its result.
- **Fix.** If that result is `forbidden` and the reported one was not, the call's site gets the right in the same way. The run is listed at that site with `right_removed`.
- **Cost.** A replay step has a new flag, and logged steps without it run as before.
- **Why the checks missed it.** The test of such a right used a write that schedules nothing.
- **Test.** `ScheduledRightRecoveryTest`.
