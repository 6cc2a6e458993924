# A retired site that reached only its peer site went on acknowledging writes

- **Found by** a review of the code (by a model), and shown on real processes by an independent tester (a model).
- **Symptom.** A cut site was retired with `--discard-tentative-writes`. Its link to its peer site returned. Its nodes stayed ready and acknowledged writes that never committed.
- **Cause.** Only a commit node told a site of its retirement. A peer dropped the site's nodes, so it sent them no catalog.
- **Fix.** A node that knows of a retirement answers that site's peer links with `SiteRetired`, and a retired node answers its own site's nodes alike.
  Of two peers only the earlier name connects, so the later one now probes a peer that has not connected for a second (`RetirementProbe`).
- **Cost.** While two peers have no link, both try to connect.
- **What remains.** A site that reaches no node with the news cannot learn it, and acknowledges until it does. That includes the second or two after a link returns.
- **Why the checks missed it.** The test healed every link, the uplink included.
- **Test.** `FleetChangeTest.retiredSiteStopsServingOnceOneOfItsNodesReachesAPeerSite`.
