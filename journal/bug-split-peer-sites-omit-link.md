# Two split peer sites left the only link between their parts unused

- **Found by** a review (by a model) of `SiteRouting`, and reproduced in the simulator.
- **Symptom.** Nodes a and b of each site reached each other, and each a reached the other site's c. The link between the two b nodes was open, but no write or commit crossed it until the split ended.
- **Cause.** A node selected no link to a site if an earlier node of its own site had one. It assumed that the far end relays to its whole site.
- **Fix.** A status names the nodes of its site that the sender does not hear from. While its own site is split too, a node also selects a link to each node that is cut off from the selected far ends.
  If only one site is split, each of its parts already selects a link.
- **Cost.** A new field in the status. If a node fails while the other site has one down, several links can send a window of duplicates.
- **Why the checks missed it.** The tests split one site at a time, and the simulator checks convergence only after all faults have ended.
- **Test.** `PeerSiteTrafficTest.partsOfTwoSplitSitesUseTheOnlyLinkBetweenThem`.
