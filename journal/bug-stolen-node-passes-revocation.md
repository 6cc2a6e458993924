# A stolen node's disk lets a thief pass a revocation

**Partly fixed.** Known from the design of [`revoke --since`](bug-revocation-rejects-resent-write.md).

- **Symptom.** A thief who has a worker's token and any node's disk, or a backup, could backdate writes so that `revoke --since` let them run. They were listed. Revoking the node did not help, and replacing the key did not help at a cut site. A write that a revoked node had passed to a peer ran, and was not listed.
- **Cause.** All nodes share the key that proves a write's first accept time, and only an admin replaced it. The accepting node verifies the proof, so a cut site went on trusting the old key. The commit group judged a write only by its client.
- **Fix.** The revocation of a node's principal replaces the key. The commit group ignores a proven time if the write's node lacked the current key, and no node signs such a time again.
  The last 16 replaced keys still prove a write's first site, so that a routine revocation does not make an honest resend act for another site.
- **Second fix.** The revocation of a site's node stores its CSN in `_system/node_revocation/REPLICA_SET`. `CutoffRule` lists each call of that replica set that was accepted before that CSN and commits after it, with the cause `node_revoked`.
  It lists all nodes' writes, since a node relays its peers' and can give its own any origin. A node's name in each write would cost bytes, and a thief would give a peer's. The routine revocation of a removed node lists nothing.
- **Cost.** Write format 6. If a node is revoked between a write's first acknowledgement and its commit through another site, and its own token is revoked with `--since`, the resend's time counts. The write is then rejected and listed. A fleet without TLS also loses its signing certificates, which the devices renew within an hour. The revocation of a member of a cut site lists that site's whole backlog.
- **What remains.** The key of a disk or backup works until an admin revokes the node or replaces the key. A revoked node with altered software can claim a later accepted CSN. [limits.md](limits.md) has the reasons.
  Ignoring a proven time once its first site is sealed past the revocation does not help: the thief names the cut site at which he sends the write, as an honest scanner does after a failover.
- **Still open.** An independent reader (a model) agrees for a node's disk and for altered software. A backup or an admin's token need not reveal a secret: each node could sign its proofs with its own key. That changes a protocol, and is no feature. Its cost for each acknowledgement is not measured, and it was not built.
- **Tests.** `RevocationTimeTest.keyOfARevokedNodeBackdatesNoWrite`, `keyThatAnAdminHasReplacedBackdatesNoWriteAtACutSite` and `pendingWriteOfARevokedNodeIsListed`, and `FleetChangeTest.revocationOfARemovedNodeListsNoPendingWrite`. `keyFromAStolenDiskBackdatesNoWrite` is expected to fail.
