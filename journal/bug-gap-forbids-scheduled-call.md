# A gap rejected a scheduled call that had run

- **Symptom.** A site got a right, reserved stock with an expiry and lost the right, all within a gap. The reservation was resubmitted, but `announce_expiry` was forbidden. Another site's committed reservation of those units then got `insufficient_stock`. An expiry of headquarters failed in the same way once the admin had repeated a partition's new owner.
- **Cause.** [Release 0.6.0 had a fix](bug-recovery-forbids-scheduled-call.md), which resubmission did not take over. `executeCommitted` looked at the rights of the write's site, and the write that runs a call is headquarters'. Two tests had been changed to accept that.
- **Fix.** If the call is forbidden now and its lost result was not, it runs again without revocations and owners, with its site's former rights and the partitions of the lost verdict.
- **A second case.** If the reservation had not yet expired, no verdict proves the call's right, and it never expired, in 0.6.0 too. A call that runs with former rights now stores the rights that its scheduling write had and the catalog lacks, as `granted_partitions`.
- **Tests.** `ScheduledRightRecoveryTest` and `RecoveryEnvironmentTest.expiryOfHeadquartersReservationIsRecovered` have their assertions of 0.6.0 again. `reservationExpiresAfterTheGap` is new.
