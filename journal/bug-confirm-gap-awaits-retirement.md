# `confirm-gap` and `retire-site` waited for each other

- **Symptom.** After a gap that had lost a retirement, `confirm-gap` asked for the site's record to be repeated, and `retire-site` refused, because the site's nodes were not ready.
- **Cause.** `retire-site` first makes the site read-only. The retired nodes report that change, which blocked the resubmission, and never learn of the retirement itself.
- **Fix.** A lost change of a site is `repeat_afterwards` if any node reports the site's later retirement. If no node has seen that, `retire-site` repeats just the read-only step before the gap is confirmed, and says what to do next.
- **Rejected.** Treating every lost change to read-only as part of a retirement. An admin's deliberate one must still block.
- **Test.** `RecoveryEnvironmentTest.readOnlyChangeOfALostRetirementDoesNotBlockTheResubmission`.
