# Leaderless sites

**Problem.** A site must accept writes on every side of any split, including one inside the site, and no scanner may wait over 500 ms when a
node dies. An acknowledged write should also survive the loss of one disk.

**Options.** These were reasoned about, not built, so they have no numbers.

| Option | Why not |
| --- | --- |
| Raft inside each site | The minority node refuses writes, and the library's failover takes 2.1-2.6 s, four times the limit. |
| Primary and backups with leases | The same refusal, or two primaries, which needs Bayou's reconciliation anyway. |
| Three Bayou replicas | Chosen. Failover is a retry at another node, and peer sites need no second protocol. |

The price is that two nodes of one site can predict different winners, and that a retry can enter two logs.

**Decisions within it.**

- *Entries, not writes, get timestamps.* A batch of 256 writes is one log record, one index row and one vector step.
- *Any two disks acknowledge, not necessarily the accepting node's.* The reply waits for the second fastest of three syncs. This is safe because
  a restarted node takes a new origin and gets its old entries back like anyone else's.
- *Received entries are logged first and executed afterwards*, so a peer's acknowledgement does not wait for its execution.
- *Relaying only what is overdue.* Eager relaying sends every entry four times within a site in place of two.
- *The receiver decides whether a block applies.* The first sketch had the sender work out whether the peer had the commits that a block builds
  on, which needs the committed vector at every frame boundary. With the base in the block and the receiver holding it back, a peer that is
  fetching a snapshot still acknowledges writes, since it usually has their predecessors in its own tail.
- *Failure detection counts the node's own ticks, not elapsed time.* After its own pause, a node would otherwise find both peers silent and
  downgrade its acknowledgements to `single_disk` before reading their queued messages.
- *`requires` is a virtual record.* A conflicting write writes `_rejected/session/sequence` and a dependent write reads it, so replay needs
  no second kind of dependency.
