# An isolated node with a rolled-back disk acknowledges a write after its seal

**A fault bound, which guarantees.md states.** Found by a review of the journal's own list of limits; reproduced in the simulator.

**How it shows.** A node's disk is replaced by a copy from before a reservation expired, and the node starts while it reaches neither a peer nor the commit group. It acknowledges a pick as applied, with `single_disk`.
The units are already back in stock, so the pick is rejected with `unknown_reservation`, and listed. A write under a right that was removed and sealed meanwhile ends the same way, with `forbidden`.

**Cause.** The node's markers promised that it would accept no such write any more, and the old disk does not have that promise.

## Why no fix is possible

Compare two runs. In one, the node is isolated before the expiry, and restarts. In the other, it confirms the seal, and then restarts on the earlier disk, isolated. Its disk, its clock and its messages are the same in both.
The first run requires it to acknowledge the pick: a cut node stays writable, and can pick however late. In the second the stock has been released, and may be another site's by now.

| Attempt | Result |
| --- | --- |
| Wait for more marker rounds | A rollback can follow any number of them |
| Refuse or defer picks after `expires_at` until a restarted node has met a peer | It breaks the promise in the first run, which is by far the commoner |
| Let the late pick take the units from stock again | They may be gone, and a removed right has no such substitute |

What can be detected is handled: a starting node that reaches a peer is not ready before it has that peer's commits. `min_copies: 2` makes a node without a peer refuse the write.

**Tests.** `ScheduledCallTest.pickAtAnIsolatedNodeWithAnOldDiskIsRejectedAndListed` checks what holds: the stock is right, and the pick is listed. It replaced an expected failure that no design can pass. `nodeWithAnOldDiskLearnsOfTheExpiryFromAPeer` passes.
