# A write was refused with `session_ahead` by a node that had covered its token

- **Found by** simulator seed 6100001018 of release 0.7.0.
- **Symptom.** A node served a read with a token, and then refused a write with `writes_follow_reads` and the same token.
- **Cause.** The write waited for the commit group's answer about an earlier copy. Meanwhile a later write of its session was deferred. A session with a deferred write counts as uncovered, whichever write that is, and the node checked the token only after the wait. An earlier write of the same batch could do the same.
- **Fix.** The node checks the token when the request arrives. That result stands unless the site loses a subscription meanwhile, which alone can hide what a token has read.
- **Test.** `DelayedScanTest.writeFollowsATokenThatWasCoveredWhenItsRequestArrived`.
- **Cost.** One more comparison of the token for a request with `writes_follow_reads`.
