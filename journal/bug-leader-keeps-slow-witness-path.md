# A leader with slow paths to two witnesses is not replaced

**Open.**

- **Found by** an independent tester (a model) of speed, on real processes.
- **Symptom.** The round trip between the leader and two witnesses rises to 2.5 s, and the other members' paths stay fast. Every verdict takes 2.5 s while the fault lasts. No answer is wrong. Restarting the leader ends it.
- **Cause.** `WitnessReplication.runTick` asks only whether the links are open.
- **Not tried.** The leader could hand over when its queries take much longer than a follower's probe. But its queries wait behind its appends, and a probe's link is idle. So a drain over paths that are equally slow for all members would cause one election after another. The leader needs an idle link of its own for the comparison, and reports that carry round trips.
- **Test.** `WitnessGateTest.leaderWithSlowPathsToTwoWitnessesHandsOver`, as an expected failure.
