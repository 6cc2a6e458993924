# A leader with slow paths to two witnesses was not replaced

- **Found by** an independent tester (a model) of speed, on real processes.
- **Symptom.** The round trip between the leader and two witnesses rose to 2.5 s, and the other members' paths stayed fast. Every verdict took 2.5 s while the fault lasted. No answer was wrong.
- **Cause.** `WitnessReplication.runTick` asked only whether the links were open.
- **Fix.** A leader whose queries have taken a second or more for 3 s says so. All members then measure the round trip on idle links. The leader does too, since its queries wait behind its appends. It names the fastest follower as its successor, if that is over four times as fast. On real processes, the median verdict took 0.02 s afterwards.
- **Cost.** A drain that congests only the leader's path can cause a needless election. The successor therefore waits five minutes before it hands over for this reason. Gates and reports have one more optional field each.
- **Limit.** A round trip below a second causes no election.
- **Tests.** In `WitnessGateTest`: `leaderWithSlowPathsToTwoWitnessesHandsOver`, which was an expected failure, `slowLeaderHandsOverToTheOnlyMemberWithFastPaths`, `witnessesThatAreSlowForAllMembersCauseNoElection` and `successorOfSlowLeaderHandsOverOnlyAfterFiveMinutes`.
