# A gap reorders writes whose verdicts have expired

Open. `confirm-gap` should run the lost writes in their former order if no node is missing.

- **Found by** the developers of release 0.7.0, in the simulator. It was first recorded as a limit, which an independent reader (a model) rejected, since a fix is possible.
- **Symptom.** A cut site reserves the whole stock. Another site reserves it too, and then receives as much again. All three writes commit, the cut site's last. Their verdicts expire, and a gap loses them. The cut site's write then runs first, and the other reservation is rejected and listed as `verdict_changed`. By default this needs a gap that reaches back over 7 days.
- **Cause.** Only the verdict holds a write's CSN. Without it, `ResubmissionScan` sorts the write by the CSN at which it was accepted.
- **Not tried.** A site node could store the CSNs of its committed entries beside the retained writes, within the same quota, and a new disk could copy them. That needs a new file format and messages. [An earlier attempt](bug-second-recovery-misorders-expired-writes.md) to improve the estimates failed.
- **Test.** `ExpiredOrderTest.writeOfACutSiteKeepsItsPosition`, as an expected failure. It requires the listing.
