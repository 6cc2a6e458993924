# A reinstated node refused its clients throughout its site's next cut

- **Found by** an independent tester (a model) of the fix in [bug-revoked-node-acknowledges.md](bug-revoked-node-acknowledges.md).
- **Symptom.** A site's last node by name was revoked, and then reinstated while it did not reach headquarters. It became ready. When the uplink failed, it answered 503 as revoked until the cut ended: in 2 of 13 rounds.
- **Cause.** Only an outgoing link ended a commit node's refusal, and that node's peer links are incoming. A peer's uplink hid the stale refusal.
- **Fix.** The first message of an incoming link ends it too. The other end sends none before it has checked this node.
- **Cost.** None.
- **Why the checks missed it.** The tests reconnected from the revoked node.
- **Test.** `LinkTest.roleForgetsARefusalAtTheFirstMessageOfAnIncomingLink`.
