# A given-up write returns from a node that lagged at the authorization

This bug is fixed in part.

- **Found by** simulator seed 116 of the restore scenario, at 6293182f.
- **Symptom.** A node holds a write as tentative while its peers see it commit. `authorize-history` gives it up, and a later write of its origin commits before the node follows. The next recovery ran the write again, also from a backup after the authorization, and listed it as `unknown`.
- **Cause.** The node abandoned only what it had seen commit. The new committed vector then passed the entry, so the write looked like one whose verdict has expired.
- **Fix.** A node omits a write from before an authorization if its verdict cannot have expired: its session never reached its sequence, or a verdict that the session had at the fork point is still there (`site.replica.FollowedAuthorizations`).
- **Still open.** The write returns if its session has continued and has no such verdict left, at the latest after `retention.verdict_millis`, or if a recovery from before the fork point has replaced those.
- **Left to try.** The node could record such entries when it drops them from its tail, while the evidence is fresh. Taking over the peers' abandoned entries was rejected: a lagging node may upload such a write, which then commits, and a later recovery would lose it.
- **Why the checks missed it.** A write that any node has pending may still run, so the checker excuses it. The seed failed only because the write was a predicted rejection.
- **Test.** `RecoveryRetentionTest.givenUpWriteDoesNotReturnFromALaggingNode`, whose last case is expected to fail.
