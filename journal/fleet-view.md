# A fleet view that does not look healthy when the fleet is not

On a local cluster, the first dashboard showed a paused member as the leader of a group without a quorum, a site with one live node as
green, and the backlog of a cut site as 0. It froze when its own node died. The common cause was that missing information was displayed
as the last good value, or as zero. Now a member's answer expires after 3.5 s, a member without an answer counts as failed, and a
disconnected site's backlog is "unknown". A browser that cannot reach a healthy member therefore understates the margin, which is the safe error.

## Since when a site is cut

Only the leader received the sites' reports, so a new leader knew nothing of a site that was already cut.

| Option | Why not, or why |
| --- | --- |
| The page merges the reports of all members | A former leader that has died takes its reports with it |
| Reports go through the Raft log | They would survive a restart of all five, but add a command and stored records for a display |
| The leader relays a summary to each member once a second (chosen) | It needs no storage, and any member can show the sites. A restart of all five loses the times, and the page then says so |

Summaries carry ages, not times, so the members' clocks need not agree. Verdict retention uses the relayed CSNs too, since an old
report is still a lower bound.

## A backlog on a slow link

A report waits in the socket behind the blocks that were sent before it, and still counts their writes. Each block already says how many
writes it left behind, so the leader now takes the backlog from the blocks. The earlier drain rate was a moving average of the differences
between reports, which were 0 for most of a slow drain. The estimate now extrapolates the fall since the peak of the last 30 samples.
With 100,000 writes over 128 kbit/s on a local cluster, it read 76 s at 80,000 writes, and 44 s at 47,000 writes 30 s later.

## Latency

The sites' verdict histograms cover only each node's own writes, and only the node with the uplink reports. So the chart uses the age of the
site's oldest pending write at each report, by the site's clock. That covers all three nodes and costs nothing for each write. It is a lower bound
on that write's latency: with a round trip of 50 ms, the median site read 50 to 52 ms.

## Alerts

A repair happens during a start, so its counter is 1 at the first scrape and `increase()` never sees it. The rule tests the value and the
uptime. A first version selected the three repair counters by a pattern, and `promtool test rules` showed that it fails to evaluate when one node has two of them.
