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

## The rules between peers

**Anti-entropy.** Peers exchange a status with their CSN and vectors, then stream missing frames and missing entries, each within a window.
A node sends its own entries, and relays another node's only when they are overdue, so normally each crosses each link once. One peer (that with the uplink, if any), and any
that has clients, gets them at once. The other gets batches. A block
names the vector that it builds on. A peer holds it back, and the commit group skips it, until they have that vector.
Of the links between two peer sites, only one carries entries and frames, and its ends relay them at once (`site.peer.SiteRouting`). If it is slow, both sites move to another pair of nodes (`site.peer.SiteRoute`). A node takes a snapshot from another site only while its own has no feed.

**Two disks.** No reply shows a write or a commit before two of the site's disks hold it. Otherwise a crash of one node would leave its
scanners with tokens that no other node covers. A node that has heard from no ready peer for `site.failure_timeout_millis` is *alone*: it goes
on accepting, and answers `single_disk`. A peer that is heard but slow delays replies instead, unless it is still copying the commits that it missed. A read of one record does not wait for the node's
latest writes if they left that record alone: its token names the view before them (`RecentAppends`).

**Retries.** A retry at a second node puts one write into two origins' logs. The view runs the copy that sorts first, and the commit group
the copy that arrives first; both get that copy's verdict. If the first copy was decided through another site, a hidden mark arrives in each partition that it
used (`engine.SessionMarks`), and the view then leaves the second copy out. `site.request.SessionOrder` defers a write whose predecessor the view lacks.
If the first copy may wait for commits, the view keeps the later ones as *fallbacks*, and the first of them that can run takes effect (`site.replica.TentativeRunner`).
If the first copy is deferred until its verdict, a later copy that can run *promotes* it, and it then runs at its own position (`engine.Promotion`).
A binding conflict binds one copy, so a reply withholds it until `site.request.BindingConflicts` has ruled out others.

**Peers.** A node takes its peers from the catalog (`site.peer.Membership`). It follows the topology file only while it is empty, or for a site whose nodes are not registered.

**Session tokens.** A token holds a CSN, the session's last write by id, and the vector of uncommitted writes that it read. A node serves a
read only from a view that covers the token. For a token from another site, it asks the commit group which CSN covers it.
A removed subscription *suspends* the pending writes that need the partition, and those that followed tentative reads (`site.replica.FollowerSuspension`); until they commit, the view covers no token that may have read them.

**Start-up.** The node replays its commit log into the store, rebuilds the view from its [checkpoint](../docs/internals/replay.md#restart) and the tentative log, and catches up from every peer that it
reaches. After an empty disk it also needs a snapshot and a peer, however often it restarts (`site.recovery.CatchUp`). Until then it answers `not_ready`.
