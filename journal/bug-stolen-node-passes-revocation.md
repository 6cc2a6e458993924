# A stolen node's disk lets a thief pass a revocation

**Open.** Known from the design of [`revoke --since`](bug-revocation-rejects-resent-write.md).

- **Symptom.** A thief who has a worker's token and any node's disk, or a backup, can backdate writes so that `revoke --since` lets them run. A write that a revoked node had passed to a peer runs, and is not listed.
- **Cause.** All nodes share the key that proves a write's first accept time, and only an admin replaces it. A revocation of a node closes its links, but the commit group judges a write only by its client.
  For the same reason, a compromised node can write as any principal in its site's partitions.
- **Why it is open.** Replacing the key at each revocation would void the proofs of honest scanners, and so reject their resent writes. The fix needs a key for each node, and a write that names its node.
- **Tests.** `RevocationTimeTest.keyFromAStolenDiskBackdatesNoWrite` and `pendingWriteOfARevokedNodeIsListed` are expected to fail.
