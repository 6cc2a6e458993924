# Checking the fixes after 0.1.0

An independent review compared every changed test with its version in 0.1.0, planted the bugs [again](planted-bugs.md), and upgraded a real cluster.

## Checks that had become weaker

| Check | Loss | Now |
| --- | --- | --- |
| Replica digests | They omit the holder fields, which the model cannot reproduce, so replicas could differ in them | Replicas at one CSN are also compared with each other, in all fields |
| `ReplicatedLogTest` | The loss of the whole `raft/` directory became that of one file | It has both |
| `OutboxTest` | The bound on the real file's size became a count of records in memory | It has both |
| `InterfaceFidelityTest` | Its nodes had a missing temporary directory, which zstd-jni creates, so 0.1.0 ran with it too | The directory cannot be created, which stops 0.1.0 |
| The view oracle | It skips views while a rebase changes the catalog | Unchanged, and counted: 67 of 55,663 views in 100 seeds |
| Fault phases | On average 12.7 s instead of 20 s | Unchanged. 16,000 seeds have the fault time that 10,000 had |
| Torture | Only the simulator blocked disks | Real processes' disks block too |

Blocking a real disk needs privileges (`fsfreeze`, cgroups, FUSE) or a C compiler (`LD_PRELOAD`). Torture must run anywhere, so `BlockedDiskFault` waits in the node's own syncs.
It cannot reach RocksDB's native I/O.

## Faults found

- A holder had P1, and its claim of P1 with the alternative P2 was rejected. A release with those arguments freed P1. See [holdings.md](holdings.md).
- A flipped bit left a hint with only its digest. The default length and checksum, both 0, describe a valid empty body, and decoding it stopped the member.
- A member noticed the end of a rebuild up to 1 s late, so after four repairs in quick succession it refused to start. It now polls every 20 ms.
- The upgrade steps said that members of different releases do not talk. No two nodes do, which decides the order of the steps.

## The upgrade

A cluster of 0.1.0 had two cut sites, one of them with a peer site, and tails of 20,000 and 2,000 writes. One site node ran the new release beside its old peers, and took writes.
Then all were killed and started with the new release. Every write committed once, a lost claim was listed, and an old booking could be cancelled.

Three outboxes of each 0.1.0 client were first opened by another principal. Those that were closed, or killed after three writes, kept their writes for their own principal.
Those that were killed after their first write had saved no token, and the write ran twice. Nothing in such a file or at the site tells a write that was never delivered from one that
another principal delivered, and holding it back would strand the usual case, so that is a documented limit with an upgrade step.

## Limits that were left

| Limit | Reason |
| --- | --- |
| An unlabelled directory of another member, or of a node of the same replica set, is accepted | It is to the protocols what an old disk is. `DirectoryOwnershipTest` runs both |
| A retired site that reaches only its peer site keeps acknowledging | It is in the position of a cut site, and its writes stay tentative |
| The procedures `revoke` and `block_device` take unknown names | Nodes have no inventory, and `--force` needs exactly that. The commands check |
| A member whose links to sites alone are slow stays ready | It delays verdicts, and gives no wrong one. A site cannot tell it from its own slow uplink |
