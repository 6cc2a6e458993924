# A recovery ran an expired write before those that its node had seen

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With every node reporting and the verdicts expired, a reservation at one node ran before the receipt at its peer, and was rejected. That also happened within one session, if more than 64 lost writes lay between the two.
- **Cause.** A node estimated an expired verdict's CSN from the same origin's last verdict, or as 0. So one origin's writes preceded earlier ones of another. The group's [correction for a session](bug-late-expired-writes-reordered.md) searches only 64 sequences.
- **Fix.** The estimate is the highest CSN that is known to precede the write (`site.replica.CsnEstimates`): that of the accepting node's view, the one that the write awaited, and those of the entries that are earlier in both the log and the tentative order. It is a lower bound at the accepting node, and the copy with the lowest estimate runs. A longer search would have mended only the session, and changed how stored steps execute.
- **Cost.** A report keeps up to 65,536 stamps in memory. A write that committed long after its acceptance still runs early, as at a site that was cut. For a write that a lagging node accepted without the token's CSN, the search still ends after 64 lost writes, or after one in a linked session. That is within the bound of release 0.2.0, which kept the exact order only for verdicts within `retention.acknowledged_verdict_millis`.
- **Why the checks missed it.** The seeds compare no order between sessions once verdicts have expired, and leave no long gap in a session.
- **Test.** `ExpiredOrderTest`.
