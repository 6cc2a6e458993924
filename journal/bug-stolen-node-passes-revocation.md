# A stolen node's disk lets a thief pass a revocation

**Partly fixed.** Known from the design of [`revoke --since`](bug-revocation-rejects-resent-write.md).

- **Symptom.** A thief who has a worker's token and any node's disk, or a backup, could backdate writes so that `revoke --since` let them run. They were listed. Revoking the node did not help, and replacing the key did not help at a cut site. A write that a revoked node had passed to a peer runs, and is not listed.
- **Cause.** All nodes share the key that proves a write's first accept time, and only an admin replaced it. The accepting node verifies the proof, so a cut site went on trusting the old key. The commit group judges a write only by its client.
- **Fix.** The revocation of a node's principal replaces the key. The commit group ignores a proven time if the write's node lacked the current key, and no node signs such a time again.
  The last 16 replaced keys still prove a write's first site, so that a routine revocation does not make an honest resend act for another site.
- **Cost.** Write format 6. If a node is revoked between a write's first acknowledgement and its commit through another site, and its own token is revoked with `--since`, the resend's time counts. The write is then rejected and listed. A fleet without TLS also loses its signing certificates, which the devices renew within an hour.
- **What remains.** The key of a disk or backup works until an admin revokes the node or replaces the key. A revoked node's pending writes run unlisted. [limits.md](limits.md#the-only-fix-is-a-feature) has the reasons.
- **Tests.** `RevocationTimeTest.keyOfARevokedNodeBackdatesNoWrite` and `keyThatAnAdminHasReplacedBackdatesNoWriteAtACutSite`. `keyFromAStolenDiskBackdatesNoWrite` and `pendingWriteOfARevokedNodeIsListed` are expected to fail.
