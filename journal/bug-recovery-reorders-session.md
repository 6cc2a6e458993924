# A recovery ran a session's writes out of order

- **Found by** simulator seeds 7220989 and 91003377, at ffac2f10.
- **Symptom.** Writes, committed ones among them, had lower CSNs than their predecessors.
- **Cause.** A node holds only the writes that reached it before they committed. In both seeds the wait timed out with one node of a replica set reported, and its writes ran over the gaps. The leader then changed, and the other nodes filled the gaps before the authorization, which is why the checker did not excuse them as late. Two more paths had the same effect: a lagging node reported a committed write as tentative, which sorts last, and a released node uploaded newer writes before a missing node had reported. Across two restores, a write looked for a newer generation's copy of only the preceding sequence.
- **Fix.** While a set's reports are incomplete, a write waits for its predecessor, and the set is not released while a write or a session's last verdict is outstanding. The search across generations goes back to the last sequence that has run. Finishing the interrupted round first would have satisfied the checker, and kept the wrong order. Two reports of three are not enough either: in seed 7220989, only the third node held five of the writes.
- **Cost.** A site with a dead node that alone held committed writes gets no verdicts until that node returns or is replaced, or the admin passes `--wait-seconds 0`.
- **Why the checks missed it.** It excused every write after the product's own authorization as late. It now excuses only a write that is listed as `late_write` after the operator gave up the wait.
- **Test.** `RecoveryOrderTest.writeWaitsForThePredecessorThatOnlyAMissingNodeHolds`, `newWriteDoesNotOvertakeThePredecessorThatOnlyAMissingNodeHolds`, `recoveryWaitsForALaggingNodeToLearnItsVerdicts` and `writeOfAnOlderGenerationFollowsAnEarlierWriteAcrossALostSequence`.
