# A verdict from a peer lacked the mark `unprotected`

**Who found it.** An independent tester (a model), by reading the code. It was not shown on real processes.

**How it showed.** In a merge of tails, a node forwards a write to its peer. The reply may hold a verdict that the node has not received as a frame, and the node then passed it on without `unprotected`.

**Cause.** Replies of the commit group carry `unprotected_after_csn`, and so do frames and snapshots. Replies of peers did not, and `PeerReads` had no listener for it.

**Fix.** A peer sends its mark with each reply, and the receiver stores it before it uses the reply. No other link carries verdicts without the mark.

**Test.** `PeerReadsTest`.

**Cost.** An existing optional field on one more link, which a node of 0.7.0 neither sends nor uses there. A node can take a mark from a peer that is behind, and keeps it until its next protected frame.
