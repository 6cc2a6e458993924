# A leader that reached one intact and one new witness never handed over

- **Found by** an independent tester (a model), by reading. The test reproduced it.
- **Symptom.** A leader was cut off from one witness, and another got a new disk. The group gave no verdict until the cut ended, although every other member reached all three.
- **Cause.** Any two answers counted as a connection. The new disk counts only once both other witnesses have vouched for it, which this leader could not arrange.
- **Fix.** Two answers of which only one witness can acknowledge count as none, at the leader and in a follower's probe (`WitnessProbe.isQuorum`). That covers a full witness too. Members with the same view cause no election.
- **Cost.** None.
- **Test.** `WitnessGateTest.leaderThatReachesOneIntactAndOneNewWitnessHandsOver`.
