# A slow link was kept for 80 s because of earlier moves

- **Found by** an independent tester (a model) of [the moves between peer sites](bug-slow-peer-link-stays-selected.md). With one throttled node in each round, 2 of 21 rounds had no verdict in 60 s.
- **Symptom.** In the simulator, a node that took over a slow link 400 s after two moves left it only after 80 s. Successive slow nodes cost 5 s, 20 s, and so on, although each move had reached a fast link.
- **Cause.** Each move quadruples the timeout. Only the node that measured a link reset it, and only after 60 s without a late echo. Other nodes kept it for ever, and reported it to a node that restarted.
- **Fix.** A node without a link to measure resets the timeout after four times its length. That covers the feed and the upload too. A link that carries 625 KB each way without a late echo resets it at once.
- **Not chosen.** A reset after one fast direction: on an uplink that is slow in the other, a large message would never arrive. So the feed and the upload, which carry data one way, still need 60 s.
- **Cost.** A slow uplink that returns after an outage repeats its first moves.
- **Why the checks missed it.** Each test had one episode of slow links.
- **Test.** `PeerSiteTrafficTest.timeoutDoesNotGrowIfEachMoveReachesAFastLink` and `takeoverDoesNotUseTheTimeoutOfOldMoves`; `SlowMemberLinkTest.timeoutOfEarlierMovesDoesNotOutlastAnOutage`.
