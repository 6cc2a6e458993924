# Slow commit members

## The problem

Readiness and leadership followed open sockets. A throttled follower stayed ready and fed its sites from ever further behind. A leader with a
throttled link or a blocked disk kept leading, since its heartbeats still arrived. A leader that reached three of six voters kept leading, because
MicroRaft's check accepts half of an even group and counts learners.

## Options

| Option | Outcome |
| --- | --- |
| A limit on commit latency or sync time | Not built. A storm or a shared disk exceeds it on all members at once, and every new leader would exceed it too. |
| A limit on the lag in entries or CSNs | Not built. The rate ranges from none to a million writes a second, so no count fits. |
| Compare with the leader's commit index | Not enough. On a throttled link that index arrives as late as the entries, so the follower always looks current. |
| Compare with what a majority reported 1.5 s ago | Chosen. In each stage, a majority cannot lag. Other followers' reports do not wait behind the leader's entries. |
| The leader hands over, as in Raft's leadership transfer | Not built. Its request waits behind its own queued entries, and the successor must first receive all of them. |
| Followers depose a leader whose messages are late | Not enough. From one leader's links, a slow leader and a slow network look the same. |
| The same, after a test of the links between followers | Chosen. The test moves what the leader delivered in 1 s, and must take under 0.2 s. |

Deposing only starts an ordinary election, so it needs no new safety argument. All limits count heartbeat ticks, so that a pause of the
process is not taken for lag.

Two details came out of the design. The Raft loop syncs terms itself, so a blocked disk freezes the loop that computes the health at the next
election; a second loop, which never uses the disk, counts its missed ticks. And announcing the leader on the feed link misses the fifth of the sites
whose feed comes from the paused leader, so announcements have a link of their own, to a follower.

## Measurements

@@

## Left open

- A member whose links carry its Raft traffic but not its feeds stays ready. A site cannot tell that from its own slow uplink.
- A site's `latest` queries still leave a paused member only at their 3 s timeout.
