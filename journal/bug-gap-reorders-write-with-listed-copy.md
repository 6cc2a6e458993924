# A gap reorders an expired write whose later copy was listed

**Open.**

- **Found by** an independent reader (a model) of the simulator's exemptions, with restore seed 33 and the check of order turned on for expiring verdicts. It has not been shown on real processes.
- **Symptom.** An isolated node predicts a conflict for a write that commits through another node. The session's next write commits too. The isolated node returns, and its copy is listed. The verdicts expire, and a gap loses all of it. The first write then runs after the second, and is listed as `late_write`, although every node has connected in time. By default this needs a gap that reaches back over 7 days.
- **Cause,** by reading. `ResubmissionScan.addException` sorts an exception by its record's version, which is the CSN of the later copy. `addWriteWithoutVerdict` then omits the log's copies, and with them the CSN in the `CommitOrderLog`. In seed 33, that log had the right CSN at every node.
- **Not tried.** Sort the exception by its verdict's CSN if that verdict is lost and has expired. It must still follow another replica set's first copy, whose rank `WITHOUT_VERDICT` is now the later one.
- **Test.** `ExpiredOrderTest.writeWithALateCopyKeepsItsPosition`, as an expected failure. Its case with an unlisted copy passes. After a fix, `RestoreScenario` can also wait for every node in seeds whose verdicts expire.
