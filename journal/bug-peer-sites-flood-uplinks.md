# Two peer sites with backlogs flooded their uplinks

- **Found by** torture seed 198933312807470 ([torture.md](torture.md)).
- **Symptom.** Two peer sites with 90,000 pallets each healed on uplinks of 20 Mbit/s. After 100 s one still had 31,847 tentative writes. As separate replica sets they drain in 18 s.
- **Cause.** Every entry and frame of a backlog is overdue, so each of the nine links between the sites sent it. In the simulator, ten times a backlog's random bytes crossed in each direction.
- **Fix.** `SiteRouting` selects one link for each pair of sites, and its ends relay at once within their sites. The other links carry only statuses. The same drain takes 33 s.
  The first version selected links as they reopened, and each sent a window of duplicates before a better one replaced it: 2.3 copies of 4.5 MB. For 2 s after a cut, only the preferred link is now selected.
- **Not chosen.** Live writes on all links and only backlogs on one: on a slow uplink, nine copies of the live writes take the bandwidth that the upload needs.
  No frames for a site with its own feed: a site with a slow uplink and a fast link to its peer would lag, which it does not today. So a shared uplink still carries up to two copies of a commit.
- **Cost.** A write reaches a peer site's nodes in up to three hops. If an end of the selected link fails, the exchange stops for about 1 s; if only that link is cut, for 3 s.
- **Why the checks missed it.** The simulator limits each link's bandwidth separately, and no test counted the bytes between sites.
- **Test.** `PeerSiteTrafficTest`. Its three counts of bytes fail without the fix.

With this fix, the seed passed as it first ran: `--workload warehouse --records 200000 --sites 4 --rate 40 --duration 30m`, on a 32-core machine with a load of 55 to 110. The faults began after 4.4 minutes.
The checker saw 1,349,197 writes and no violation, and the longest verdict gap was 4.1 s. This run completed no prefetch either.
