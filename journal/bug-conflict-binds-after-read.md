# After one read, a conflict bound on a view without the session's own writes

- **Found by** an independent tester (a model), in both client libraries. [The first fix](bug-binding-conflict-after-dropped-guarantees.md) had left the linked session open.
- **Symptom.** A scanner dropped its read guarantees at a lagging node, read a record, and reserved stock that it had received. The reservation was rejected for good.
- **Cause.** The node recognized dropped guarantees by a token with CSN 0, and the first read gave the token the lagging node's CSN. It also looked for the missing write only in the same session.
- **Fix.** The token keeps the CSN that it has dropped, until it reaches that CSN again. No conflict binds on an earlier view. A client that has lost its token is recognized by a predecessor, in any session, that neither the view nor the token shows.
- **Also fixed.** The old test took the first pending write of every linked session for one that skips its predecessor. So after a restart at a cut site, every later binding conflict was `deferred`.
- **Not chosen.** Never binding without the predecessor in the view would defer all conflicts of a scanner that has moved to a cut site.
- **Tests.** `LaggingNodeTest.conflictIsNotBindingAfterAReadWithoutGuarantees` and `conflictOfALinkedSessionBindsAtACutSiteThatHasItsPredecessor`.
- **Cost.** About 10 bytes in a token, from a drop until the node has caught up. They are a further mark, which older nodes pass on.
