# A roaming session's new write overtook its write at a late site

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** A session committed a write at a site that missed the recovery's wait. Its next write was at another replica set, and had not reached the lost group. That one ran first, and could be rejected.
- **Cause.** The [hold](bug-late-site-reorders-roaming-session.md) covered reported writes. A tail is uploaded after the release, and the group did not check an upload's predecessors.
- **Fix.** While reports are outstanding, the leader reads each block before it proposes it, and delays an upload in which a write's predecessor has not run (`admission.PredecessorGate`). Other sites go on. A check in the state machine would have needed a command version, and would have logged the block at each attempt. Delaying only the session is impossible, since a tail commits in order. Headquarters refuses such a write with `not_ready`, unless [its token shows](bug-headquarters-write-overtakes-late-site.md) that no site has served the client.
- **Cost.** The site gets no verdicts from that block on, until every node has reported or is replaced, or the admin passes `--wait-seconds 0`. That also happens if the predecessor was lost with headquarters. The leader decodes every block meanwhile; the throughput in that state was not measured.
- **Why the checks missed it.** The restore seeds excused this order.
- **Test.** `RecoveryOrderTest.newWriteAtAnotherSiteDoesNotOvertakeALateSite`, `heldUploadContinuesOnceTheLateSiteIsGivenUp` and `newWriteAtHeadquartersWaitsForALateSite`.
