# A given-up write returns from a node that lagged at the authorization

This bug is obsolete: with [resubmission](resubmission.md), no admin gives up a write that a site holds. The rest describes release 0.6.0.

- **Found by** simulator seed 116 of the restore scenario, at 6293182f.
- **Symptom.** A node holds a write as tentative while its peers see it commit. `authorize-history` gives it up, and a later write of its origin commits before the node follows. The next recovery ran the write again, also from a backup after the authorization, and listed it as `unknown`.
- **Cause.** The node abandoned only what it had seen commit. The new committed vector then passed the entry, so the write looked like one whose verdict has expired.
- **Fix.** A node omits a write from before an authorization if its verdict cannot have expired: its session never reached its sequence, or a verdict that the session had at the fork point is still there (`site.replica.FollowedAuthorizations`). It also seals its tentative log's segment when it follows an authorization. That segment is retained as soon as its entries have committed, and no recovery from a later backup reads it. This cannot omit a kept write, since that backup holds it.
- **Cost.** One more segment for each authorization.
- **Still open.** The write returns if the backup precedes that retention, and its session has continued and has no such verdict left.
- **Why it stays.** A lagging node may upload such a write, which then commits again and must be recovered. Once its verdict has expired, a second lagging node that follows holds the same bytes as if the write had stayed given up, and so do the peers that abandoned it. Taking over their abandoned entries, even only those without a verdict, would thus lose the write once the uploader's disk is gone. Storing the result of the session's rule as a range of given-up stamps fails too: a later restore can bring the write back, and new disks copy the range. Neither was built.
- **Why the checks missed it.** A write that any node has pending may still run, so the checker excuses it. The seed failed only because the write was a predicted rejection.
- **Test.** `RecoveryRetentionTest.givenUpWriteDoesNotReturnFromALaggingNode`, whose last case is expected to fail.
