# A member that missed a reinstatement refuses its leader

**Open.** An independent tester (a model) found it by reading, and another showed it on real processes.

- **Symptom.** hq-1 was revoked, and reinstated while hq-5 was cut off. hq-1 then became the leader. hq-5 was still not ready 40 s after its links had healed, and logged that hq-1's certificate is revoked. The other four went on.
- **Cause.** `PeerPolicy` checks a link against the member's applied catalog, and only the leader sends the entry that would correct it.
- **Why it is open.** A member cannot take a revoked node's word for its reinstatement. It would have to fetch the state from a follower, or have the leader resign, and both change how the group handles every partial partition.
- **Remedy.** Restart the leader, so that another member is elected.
- **Test.** `RefusedLeaderTest` is expected to fail. A cut stands for the refusal there.
