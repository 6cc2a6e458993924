# An entry that had been given up made a recovery run expired writes too late

- **Found by** the restore clusters of simulator seeds 8101277, at `147ea9a1`, and 49, at `dc313399`.
- **Symptom.** After an `authorize-history` and a second restore, a session's write whose verdict had expired ran after five of its successors.
- **Cause.** The site's logs still had a seal marker that the authorization had given up. A later marker had the same id, and the report took its CSN for the old entry's. That CSN became a [lower bound](bug-expired-writes-run-too-early.md) of every later write, at all three nodes. A client's resend of a write that was given up had the same effect.
- **Fix.** An entry that the node knows to be given up bounds no estimate.
- **Cost.** None was measured.
- **Why the checks missed it.** It needs two restores, an id that is used again, and verdicts that expire unevenly. The seeds see it only in a late round.
- **Test.** `ExpiredOrderTest.abandonedCopyOfALaterCommitKeepsTheOrderOfTwoSites`.
