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
