# A poor uplink never completed a message

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** At 1.1 Mbit/s, up for 20 s at a time, a site got no verdict after an import of 6 MB. At 64 kbit/s, up for 6 s, a backlog of 72 KB got no commit.
  A steady link of 32 kbit/s took 445 s for 395 KB. A round trip of 2 s never connected.
- **Cause.** Frames, blocks and snapshot chunks were sized for 20 Mbit/s, and a closed link discarded the part that had arrived. The detector of slow links closed
  working ones. Each step of a set-up had 2 s. While one node's claim had lapsed, its two peers subscribed too.
- **Fix.** [Resumable fragments](resumable-fragments.md), for every message between two locations.
- **The same mistake elsewhere.** Queries, digest comparisons, the stall timeout of the feed, the claim of the uplink and three windows of credit assumed a short round trip too.
- **Why the checks missed it.** They demanded progress only after the faults had ended, and a simulated site's connections did not share a link.
- **Test.** `BadUplinkTest`.
