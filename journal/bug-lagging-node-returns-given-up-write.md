# A given-up write returns from a node that lagged at the authorization

This bug is fixed in part.

- **Found by** simulator seed 116 of the restore scenario, at 6293182f.
- **Symptom.** A node holds a write as tentative while its peers see it commit. `authorize-history` gives it up, and a later write of its origin commits before the node follows. The next recovery ran the write again, also from a backup after the authorization, and listed it as `unknown`.
- **Cause.** The node abandoned only what it had seen commit. The new committed vector then passed the entry, so the write looked like one whose verdict has expired.
- **Fix.** A node omits a write from before an authorization if its verdict cannot have expired: its session never reached its sequence, or a verdict that the session had at the fork point is still there (`site.replica.FollowedAuthorizations`).
- **Still open.** The write returns if its session has continued and has no such verdict left, at the latest after `retention.verdict_millis`, or if a recovery from before the fork point has replaced those.
- **Left to try.** No fix of this case was built. To record such entries when the node drops them from its tail does not suffice: after a snapshot, a write that another node uploaded and whose verdict has expired looks the same, and to omit that would lose it. The node would have to get the abandoned entries of a peer, and omit only those that also have no verdict when it follows. Taking over the peers' abandoned entries alone was rejected: a lagging node may upload such a write, which then commits, and a later recovery would lose it.
- **Why the checks missed it.** A write that any node has pending may still run, so the checker excuses it. The seed failed only because the write was a predicted rejection.
- **Test.** `RecoveryRetentionTest.givenUpWriteDoesNotReturnFromALaggingNode`, whose last case is expected to fail.
