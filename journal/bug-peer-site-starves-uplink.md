# Traffic with a peer site starved a thin, flapping uplink

- **Found by** `oxbow torture --sites 3`, with the seeds 5 and 137310318117537, also on idle cores. Only with three sites is the site of `PoorUplinkCheck` a peer site. A run of one second failed the same way.
- **Symptom.** At 256 kbit/s, a write of 180,000 bytes had no verdict after six periods of 5 s. The write and its frame need 11.3 s of the link.
- **Cause.** A trace of every link showed what crossed the uplink. The third row discarded a frame of which 125 kB had arrived. The last showed only once the others were fixed.

| Traffic | Bytes | Fix |
| --- | --- | --- |
| The write, a second time, to the peer site. It went on after the write had committed | 224 kB, beside the upload's 176 | The route is suspended (`SiteRoute`) |
| The statuses of nine links between the sites, one in each tick | About 240 kB each way, a quarter of the link | One a second on a link without data, while the uplink is busy |
| Snapshots from the peer site. The cuts and the slow first frame counted as time without a feed. The node that took the offer closed its feed, and another node began the frame again | 155 kB | That time counts only while the peer site answers and the uplink has no transfer |
| A move to another member, and then to another node, which lacks the frame's first part. A cut counted as the delay of an echo, and any trial beat the resulting rate | 35 kB | `SlowMemberDetector` leaves out the time for which the link was silent |

- **Fix.** If both sites reach the commit group, all data between them also travels through that group. So while data waits for a site's slow uplink (`UplinkBacklog`), its route to a peer site carries none.
  A route stays in use if it is fast, or four times as fast as the slower of the two uplinks, since it is then probably a line of its own. A suspended route measures its next link after 30 s.
- **Wrong turns.** Comparing the route with the uplink's current rate lifted the suspension whenever the route had starved the uplink, so the highest recent rate counts. Lifting it during a cut let the route win the first seconds of each period.
- **Why the checks missed it.** `BadUplinkTest` has no peer site. The simulator's check of a poor uplink allows 180 s, and [an earlier fix](bug-copies-fill-thin-uplink.md) brought it under that limit with the copies still there.
- **Test.** `PeerSiteUplinkTest`. Without the fix, its write of 360 kB needed 31 to 51 s of the link, against 20 to 28 s now. `cutsDoNotMakeAMemberOrANodeSeemSlow` failed too. The short `torture` run needs four periods.
- **Cost.** During a suspension, peer sites see each other's writes only once they have committed. If only one node's links to the peer site are slow, and the uplink is slow and busy too, a faster link is tried after 30 s in place of 5 s.
  A site without a feed takes a peer site's snapshot 5 s after that site has returned, in place of at once. A status has three more optional fields. A peer site of 0.7.0 ignores them, and keeps sending.
