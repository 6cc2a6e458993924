# A recovery reordered a session whose verdicts had expired

- **Found by** simulator seeds 49, 53 and 57, once the restore seeds let verdicts expire.
- **Symptom.** With a backup older than the verdicts, a session's write ran before its predecessor. Committed reservations were then rejected, because the receipt that they needed ran later.
- **Cause.** A node estimates the position of an expired write from its origin's previous verdict. Acknowledged verdicts expire long before others, so two nodes' estimates for one session can differ by any amount. The timestamps of two sites are unrelated too.
- **Fix.** The group records where each write is staged, and moves a write behind a predecessor that sorts later, if either position is an estimate (`execution.StagedPositions`). A better estimate at the sites cannot work, since each node holds only some of a session's writes.
- **Cost.** A second, small record for each staged write, and a CSN for each move. A recovery step has a new flag, and logged steps without it run as before.
- **Why the checks missed it.** The restore seeds redrew short retention, and the directed tests used one node and one retention period.
- **Test.** `ExpiredVerdictOrderTest`.
