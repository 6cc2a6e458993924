# Two kinds of refused scans reached no supervisor

- **Found by** a review of [the fix for queued scans](bug-procedure-change-strands-queued-scans.md), and shown on real processes by an independent tester (a model).
- **Symptom.** A queued scan that was carried to a site without the right was dropped on the device. An acknowledged scan whose only disk was lost, and whose version then closed, stayed blocked for good.
- **Cause.** A node submitted neither, because a copy that is certain to be rejected could take the id from a valid one elsewhere.
- **Fix.** A node submits any refused call once no other copy can exist. The client says so with `"attempt": "first"`. For an acknowledged write, the site that acknowledged it finds that out itself: all its nodes are up, the view has all that they have reported, and it has no copy.
- **The same mistake.** Another tester (a model) showed that a revoked worker's signed call of a built-in procedure could not be listed, and hid all her later scans. A node now submits that refusal too (`deniedBuiltInCallHidesNoLaterScanOfItsDelivery`).
- **Limit.** While a node of that site is down and not removed, the acknowledged write stays blocked, since that node's copy can still commit. If the write was also resent at a site where its version was still open, the refused copy can commit first. It is then listed.
- **Tests.** `DelayedScanTest.onlyCopyOfACallInAnotherSitesPartitionIsListed` and `acknowledgedCallWhoseVersionHasClosedGetsAVerdict`.
- **Cost.** None.
