# Resumable fragments, and timeouts that follow the link

## Problem

An independent tester (a model) found that a site on a poor uplink can get no verdict at all. A frame, a block or a snapshot chunk was one message and
restarted after each cut. `SlowLinkDetector` closed a steady link in the middle of a frame. No link opened over a round trip of 2 s.
See [bug-uplink-never-completes-a-message.md](bug-uplink-never-completes-a-message.md).

## Options for resuming

| Option | Why not |
| --- | --- |
| Only smaller messages | A generation (8 MiB), an entry and a record cannot be divided |
| A snapshot in place of every long frame | It leaves a gap in the site's change feed, scans the member's store, and does nothing for uploads |
| Keep the silent connection open | It suits the fault proxy, which resumes at once. Real TCP backs off for as long as the outage lasted, and a new NAT mapping ends it |
| A session that outlives its connection | Every protocol above needs a suspended state, at both ends, for outages of hours |
| The sender keeps the interrupted message, and delivers it late | Each protocol must accept a message of an earlier link, and a member holds up to 32 MiB for each site |
| **The receiver offers a hash of its prefix** | Chosen. The protocols above reconnect unchanged, the sender keeps nothing, and a mismatch costs only time |

The choice needs the second attempt to start with the same bytes. So the payload is encoded first, message sizes are powers of two, and a member remembers
the CSN range of a site's last long frames.

## What went wrong on the way

The figures are from `BadUplinkTest`: 400 KB over an uplink whose connections share one first-in, first-out queue. The fault proxy queues each
connection separately, and hid all but the last of these.

| First version | Result | Now |
| --- | --- | --- |
| A first window of one round trip at 1 Mbit/s (12.8 KB) | At 16 kbit/s it silenced the site's other links for 6 s. They closed, the nodes took turns, and the backlog had not drained after 700 s | 2 KiB. A long link measures itself with padding |
| The rate from one segment's delay against the least delay seen | A link that opened on a full queue measured 205 KB/s at 2 KB/s, and its burst closed the other links | Only a true lower bound raises the rate: the bytes since an earlier probe, less one packet |
| A window that covers the return path's queue | Each direction lengthened the other's queue. With the latest sample the two oscillated, at 65% of the link (89 s for 50 s) | The same time in both directions (61 s) |
| Moves to the next member, deferred to the end of a message | Each move still lost a window, a generation and the pinned view: 409 s for 200 s | A trial first (236 s, with the other changes) |
| The round trip from the set-up's duration | An attempt that had waited in a cut looked like a satellite link | The time from the hello to its reply |
| A claim of the uplink that expires after 1.5 s | The feed timed out 2 s before the upload, the claim expired in between, and a peer took over without the prefix | A slow transfer counts as progress |
| Return to the member after any loss | A member that had closed its links on purpose got the site back | The closing end says so |
| No measurement on an idle link | The window stayed near 2 KiB, so a member that ran for 20 ms at a time delivered less than before | 3 KiB of padding, once |
| The member reports the feed's rate | That report waits behind the stale window of a link that has just become slow | The site measures what arrives during the late echo |

The new timing also put a site's feed and upload on one member that ran for 20 ms in every 1.2 s, which `SlowMemberTest` had never drawn. Its verdicts took 3.75 s even without a window.
The member's Raft tick did not fit into its second run, so it found its own stall one pause late. `MemberHost.getHealth` now adds the overdue tick to the earlier pauses.

## Real TCP and TLS

A simulated handshake has no bytes, and the fault proxy ends each TCP connection on loopback. So a secure cluster was also run in a network namespace, with its uplinks on a TUN device whose
other side delays, drops and queues packets of 1,500 bytes. The kernel used BBR. That found three more faults:

- Netty's TLS and proxy handlers each had a timeout of 10 s of their own.
- A TLS handshake takes 2.2 KB up and 3.7 KB down, with its post-quantum key share and its session tickets. Three nodes with two links and their spares made twelve at once, and at 64 kbit/s
  they timed each other out. Up for 10 s in every 15, 560 of 2,000 writes had their verdicts after 170 s. Now one link of one node probes an uplink that is down.
- The idle one of a feed and an upload took the growth of the other's queue for silence. It now takes the other's timeout.

## Sizes and timeouts

`replication.PacedStream` divides a long message into fragments of an eighth of a second of the link, from 1 KiB to 64 KiB. Each is a TLS record or
more of its own, so the receiver can read it when it arrives.

The sender follows each quarter of its window with a probe, and the receiver replies with the probe's arrival time. `replication.LinkMeter` derives
the round trip and the rate from these replies. The window starts at 2 KiB. It then holds two round trips of the measured rate, plus 0.5 s, which
grows to 2 s while the link is saturated. Everything else waits at the sender, so a router's queue stays short for the site's other links.

A frame, an upload block and a snapshot chunk each end after about a second of the link, but not before 8 KiB. They are longer only if one
generation, entry or record is. Windows of credit grow with a round trip above 200 ms.

The sender keeps no copy, and a wrong offer costs only time. A message's payload is encoded before its other fields, which may have changed.

On a slow or long path, a new link costs more than the wait for a lost packet or for the end of a short outage. So a link stays open through those.
`replication.PathEstimate` remembers a rate below 1 Mbit/s for a node's feed and upload together, and for their successors. Each end announces the timeout
that it needs (`replication.LinkTimeouts`), and both use the longer one.

| | On a fast path | On a slow or long path |
| --- | --- | --- |
| Silence before a link closes | 3 s | Four round trips, and on a slow path also 4 s and the time of 64 KiB: 16 s at 64 kbit/s, 40 s at 16 kbit/s, and at most 48 s |
| Heartbeats and empty frames | Every 0.5 s and 1 s | Eight in that time |
| TCP's longest wait for a retransmission | The kernel's | 1 s, two round trips and the time of two packets. This needs Linux 6.15; an older kernel backs off as usual |

A rate is forgotten once a transfer disproves it, or after 60 s without saturation. Headquarters reports a site as disconnected after three missed heartbeats, before its link closes.
The site then asks another member for an echo (`site.peer.SilenceProbe`). If that answers and the link stays silent for a few more seconds, the member is at fault, and the link moves.

A node tries the next member after 2 s, so a paused member costs little. Each earlier attempt continues for 15 s as a *spare*, in case the round trip is long.
The first attempt that connects ends the others, and its handshake's timeouts follow its earlier steps (`replication.LinkSetUp`).

A TLS handshake takes about 4 KB, and a dozen at once would fill a thin link. So after 6 s without a link, or after the loss of a slow one, only one node
keeps trying. The other nodes try for 2.5 s in every 10, in case only the first is cut off. A node claims the uplink as soon as its handshake has lasted a second.

If an echo queues for 5 s on a feed or an upload of under 1 Mbit/s, the node sends a second of padding over a link to another member
(`site.peer.LinkTrial`). It moves there only if that takes less than half a second. Each failed trial quadruples the delay before the next, up to 320 s. Above a round trip of 2 s there are no trials.

While its uplink is slow or long, a site reports less often, opens no link to watch the leader, and makes one digest comparison in 21.
Peer sites send each other a status every half round trip, instead of ten a second, once that round trip exceeds 0.5 s.

A member reads a frame only when the link has room for it. If that link is saturated below 1 MiB/s, the member merges all the changes that the site
lacks, and sends only the newest version of each key (`commit.feed.ChangeMerger`). A merged frame holds up to 4 MiB, and is used if it saves a quarter.

A link that is saturated below 8 MiB/s gets frames that merge two of the usual size. At either rate, the member also compresses each chunk again [by columns](../docs/internals/storage.md#columns), once the upgrade is finalized.
It does so on a reader thread, until the link has had no queue for 3 s. `commit_merged_frames` and `commit_column_chunks` count that work.

- A verdict travels in the frame of its CSN. On a link that is slower than its partitions change, it waits for up to two merged frames, each with all the changed keys.
  If those keys exceed 4 MiB or never repeat, the wait grows until the site needs a snapshot.
  A verdict cannot go ahead of its frame, because the client's next read would have to show its CSN.
- With packet loss, TCP itself limits a heal: after each outage it needs a few seconds to regain the link's rate, and at a round trip of 10 s it needs minutes.
  [performance.md](measurements.md#bad-uplinks) has the figures.
- Where a period carries only about ten fragments or ten round trips, as at 16 kbit/s for 5 s, a backlog takes up to 2.5 times the link's own time.
