# A scheduled call overtook the writes that a recovery held

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** A custom procedure's timer was in the backup. A write that had committed before the call was held for a missing site. The scheduler ran the call, and the write was then rejected.
- **Cause.** The scheduler paused only for a round. It resumed while writes, and even the call's own former run, were staged. The freight pack's expiry was safe, since it waits for a seal.
- **Fix.** The scheduler leaves out the calls of each replica set that is held or keeps a held run, and those that wait for its seal. Pausing all calls would let one missing node stop every site's expiries.
- **Cost.** Those calls are late until the hold ends. Each step of the scheduler reads one more record in a restored history. A call of a site that has not reported still runs, once, like any write that is newer than a late report.
- **Why the checks missed it.** The seeds schedule only expiries.
- **Test.** `HeldScheduledCallTest`.
