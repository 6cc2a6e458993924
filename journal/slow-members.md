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

`bench steady --parts peak --sites 5 --rate 1000` ran with each fault applied by `oxbow fault` for 12 s. There was one run of each build, on a
32-core machine that other work kept busy. The figures are the longest verdict of any write.

| Fault | 0.1.0 | Now | Reaction now |
| --- | --- | --- | --- |
| Leader throttled to 5 Mbit/s | 16.0 s | 1.7 s | A new leader after 1.6 s |
| Follower throttled to 2 Mbit/s | 8.0 s | 1.9 s | Not ready after 2.5 s |
| Leader paused | 3.4 s | 1.4 s | A new leader after 1.1 s |

With 0.1.0, both throttled members stayed ready, and the delay grew until the fault ended.

Two runs looked for false alarms, with every process pinned to the same two cores: `bench storm` with 14 nodes and two backlogs of 100,000 writes, and
`bench commit` with 2,000,000 reservations. Neither had an election or a change of health after its start.

## Uploads at every member

Once followers forwarded uploads, a slow link could throttle the writes before they reached the log. The log then stayed within the link's rate, so no quorum was delayed and
nobody lagged, while the site's verdicts waited in the forwarder's queue. With eight seeds, `SlowMemberTest`'s throttled leader was replaced after 3.6 s in seven, and its
throttled follower left after 5 s in two. The test's one seed had passed by chance, and failed when other changes moved the upload to another member. It now runs three.

| Option | Outcome |
| --- | --- |
| Followers probe the leader when a minority's Raft link is delayed | Not enough. The forwarding link is another connection, and the Raft link stays idle. |
| Count a late echo on the forwarding link as a delayed Raft link | Not built. That echo passes both main loops, so one stall of the leader's would delay every follower and depose it. |
| The age of the oldest forwarded block | Not built. Backlog waits for seconds at a healthy leader, so probes would have backed off when they are needed. |
| A late echo only starts a probe of both ends, on the Raft links | A busy main loop then causes only probes. But the probe of the follower failed, in both sizes below. |
| That probe with the bytes of the last second | Too small. The echo is 0.6 s old after 0.9 s, when only 7 kB have passed a link of 10 kB/s. The follower passed the first probe, and left after 3.9-4.2 s in five seeds of eight. |
| With twice those bytes | Worse: 6.6-7.1 s. The report that names the follower waits behind the probe on its slow link. In a saturated network, a member also became unready. |
| Probe the leader, and the followers only if the leader is late | Chosen. A fast leader and a prober whose own forwarding is timely leave only the follower to blame. In 14 seeds, the leader is replaced after 1.7-1.9 s, and the follower leaves after 1.8-2.2 s. |

A probe delays the acknowledgements behind it, so the leader counts a probe's arriving bytes as a response. MicroRaft's own quorum check
needs to be told too: without that, a saturated network cost the leader its term in 2 seeds of 14.

## Left open

- A member whose links carry its Raft traffic but not its feeds stays ready. A site cannot tell that from its own slow uplink.
- A site's `latest` queries still leave a paused member only at their 3 s timeout.

## The exact conditions

| Health | Condition | Ready, and feeds sites | Answers clients |
| --- | --- | --- | --- |
| `healthy` | None of the others | Yes | Yes |
| `no_quorum` | It has known no leader for 1 s, or has held uncommitted entries for 5 s without any commit | No | From its own state |
| `lagging` | It has not synced what was committed 1.5 s ago, or not executed what most members had executed then. That ends when it is within 0.5 s | No | No |
| `lagging` | Its process has been paused or starved for 1.5 s more than it has run, while a quorum of the others has not. That ends at 0.5 s | No | No |
| `blocked` | Its Raft loop has not run for 1.5 s | No | No |

Lag is relative to a majority, so a group that is saturated as a whole has no lagging member. An idle member's blocked disk
shows with the next write. Health covers only the links between members: a site leaves a member whose link to it is silent for 3 s, but not one whose link is only slow.

On a slow link, heartbeats wait behind batches. A follower therefore counts the arriving bytes of the leader's message as
a heartbeat, and answers them.

A leader loses its term in four cases, and in [three later ones](member-failover.md):

- No quorum of voters has responded for a leader timeout.
- It is lagging or [cannot keep up with a drain](../docs/internals/commit-group.md#admission), and the other members that are not lagging form a quorum.
- Its messages reach a quorum of followers more than a leader timeout late, and their own links are faster. To test that, a
  follower sends the others as many bytes as the leader delivered in the last second, and they must arrive within 0.2 s.
  `consensus_link_probes` counts these probes, which back off to one in 30 s.
- A follower's link for forwarding uploads has a round trip above 0.6 s, and the leader fails the probe that the other followers then send:
  a quorum of followers answers within 0.2 s, but the leader not within 0.8 s. If the leader answers within 0.2 s and the delay lasts, the forwarding follower counts as lagging for 3 s.
  `consensus_forwarding_checks` counts these checks, which back off in the same way.

In the last three cases the leader is *deposed*: all members ignore it and start an election at once, which
`consensus_deposed_leaders` counts. It counts as lagging for the next 3 s. A lagging member stands for election only after a
second without a leader.
