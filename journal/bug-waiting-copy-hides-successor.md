# A waiting copy hid the writes that had run after an unrunnable one

Release 0.5.0 has this bug too.

- **Found by** a variant of `PromotionHistoryTest` in which scanners also roam and resend from restored outboxes, and shown in the simulator.
- **Symptom.** A node that had missed a subscription deferred s2 and ran s3, where a reader saw it. A peer had an earlier copy of s2 or s3 that waited for another site's commits.
  Once the tails had merged, the reader lost s3 with its latest token until the site was connected again.
- **Cause.** A write passed its session's wait only if its predecessor had run. A view that holds the partition took the unrunnable s2 for an overtaken copy, whose successors must wait. The log does not tell the two apart.
- **Fix.** A copy that its node ran passes the wait in each view that has reached that node's CSN. An unrunnable fallback is [promoted](bug-unrunnable-copy-hides-followed-write.md), so that no later fallback runs after its successors.
- **Cost.** A view can show a write where its accepting node showed none. No format changes.
- **Why the checks missed it.** `ViewOracle` reports it, but no simulator seed that was run had both a missed subscription and a waiting copy in one session.
- **Test.** `WaitingCopyTest`.
