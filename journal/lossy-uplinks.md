# Uplinks with packet loss

## Problem

Over real TCP with TLS, 2% packet loss and an MTU of 1,500, a site got no verdict on a flapping link of 16 kbit/s, and did not heal at a round trip of 10 s. The simulator and the fault proxy have no packets, so neither showed it.
`tools/bench/scripts/lossy_uplinks.py` runs a fleet in network namespaces, and traces every packet. Its sites heal 2,000 pallets of 200 bytes.

The first trace showed a congestive collapse. In 147 s at 16 kbit/s, the site started 39 TLS handshakes, and they took most of the link. Each new link began with the timeouts of a fast path, 2 and 3 s,
behind a queue of 7 s that its predecessors had built. So it timed out, and added to that queue.

## Causes, in the order in which they showed

| Cause | Change |
| --- | --- |
| Each link measured the path by itself, and a new or idle one knew nothing. The timeout that an idle link took from its neighbour arrived behind the queue | `PathEstimate` outlives the links, and starts from the handshake's duration. It replaces the shared timeout |
| A silent link closed after about 10 s, which is one outage and one backoff of TCP. Two handshakes and the lost windows then cost 8 s at 16 kbit/s | The timeout is four times that cost |
| Four heartbeats a second, with their acknowledgements, took a quarter of 16 kbit/s (calculated). At a round trip of 10 s, one of them was lost in every third round trip, and stopped its connection | Periodic messages follow the timeout |
| New attempts went on while one was in its handshake, and the peers started theirs | The attempt that connects ends the others, and its node claims the uplink |
| The one spare attempt had usually started during the cut. At a round trip of 10 s, the feed connected 9 s after the link returned, and the upload after 19 s | Every attempt continues as a spare, and both links open together |
| Session tickets that no client used were 1.6 KB of each handshake | They are off for node links |
| The segments behind a lost packet arrive at once, and the meter dropped only the long one before them. It then sent bursts of 34 KB into 2 KB/s, which is a queue of 18 s | The rate is at most 1.5 times a proven lower bound |
| TCP's retransmission timeout grew to 20 s and more, and slept through whole periods | `TCP_RTO_MAX_MS` |
| At a round trip of 10 s, a trial's 3 KB fitted into a new connection's first window, so it always proved faster. Each move restarted the slow start | No trials on a long path, and rarer ones on a slow path |

## Wrong guesses

- The retransmission limit first applied only while nothing arrived. But the other end's heartbeats got through in each period, and lifted the limit of the direction that was stuck.
- It was then derived from the link's own shortest round trip. On a flapping link that includes an outage, so the limit was 10 to 20 s. The kernel's figure does not. It is used for nothing else, since a proxy that splits the connection would hide the path.
- With that limit the kernel ended connections by itself, after 15 intervals, until `TCP_USER_TIMEOUT` was set too.
- The long timeout also hid a paused member, to which the site then returned. Simulator seed 32 stalled for over 30 s. `SilenceProbe` now asks another member while a link is silent.
- Delaying the first trial on a slow path kept a site at a slow member for over 30 s.

## Each step

Single runs, with BBR in the first three columns and CUBIC in the last. An entry without a time is the count of verdicts when the run ended.

| kbit/s; up/down, s | Before, in 200 s | Timeouts and attempts, in 300 s | The meter and the trials, in 420 s | The kernel's round trip, in 560 s |
| --- | --- | --- | --- | --- |
| 64; 10/5 | 1,360 | 159 s | 153 s | 138 s |
| 16; 20/5 | 0 | 860 | 1,500 | 560 s |
| 16; 5/5 | 0 | 80 | 170 | 540 |
| 1,000; round trip 10 s | 500 | 852 | 209 s; bare TCP 191 s | 135 s; bare TCP 101 s |

## What stands in the way

After each outage TCP waits for a retransmission timer and restarts from one packet, which costs 2 to 4 s of the period. Headers, acknowledgements and spurious retransmissions take a fifth of 16 kbit/s.
At a round trip of 10 s, the handshakes and the first credit take four round trips where a bare connection takes one, and the feed's slow start begins only after the upload's. BBR also cuts its window to four packets every 10 s.
On a fast link the heal takes 1 to 4 s longer than the bare transfer. That was not traced; a bare connection has no handshakes, no commit and no rebase, and its two directions do not wait for each other.
Only a transport of Oxbow's own, over UDP, would remove TCP's share.
