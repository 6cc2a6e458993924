# An upgraded node stops its peers of release 0.6.0

- **Found by** an independent test of `admin upgrade finalize --exclude SITE`.
- **Symptom.** The excluded site is then upgraded one machine at a time. Its two old nodes stop at every start with "verdict run has format version 3".
- **Cause.** A node closes its links to old nodes once it has applied the finalization. But it relayed frames, and the chunks of a snapshot, as soon as it had received them.
- **Fix.** An old peer gets only frames that the sender has applied, and no relayed chunks. It takes a snapshot from the sender's store afterwards. Both then pass the check of the applied catalog.
- **Cost.** In a mixed site, an old node gets commits up to one application later.
- **Test.** `OldPeerTest`.
