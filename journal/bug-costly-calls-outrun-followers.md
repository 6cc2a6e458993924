# One site's costly calls delayed another's verdicts without bound

- **Found by** an independent tester (a model) of the links, as a lead: calls of 50 ms delayed another site's verdicts by 600 ms, and by up to 2.4 s in batches. The manual promised about one call at each node.
- **Cause.** The costly lane proposed its next command as soon as the leader had executed the last. A slower follower fell further behind with each call, and its sites got their verdicts only after all of those.
  In the simulator, two slow followers were 79 calls behind after the leader's 80th.
- **Fix.** The lane also waits while two of its commands are unreported by two or more members, which is how backlog is paced.
- **Rejected.** A limit of one command left the lane idle during each report. With two followers 100 ms away, it drained only 9 calls in the time in which `backlogDrainsBetweenTheCallsOfACostlySite` requires 10.
- **Cost.** Costly calls drain at the pace of the second slowest member, and at most two commands in each of its round trips.
- **Limit.** A single slowest member is not awaited, so that one slow machine does not slow every costly call. Its sites can still wait longer.
- **Why the checks missed it.** They measured the delay at the leader.
- **Test.** `AdmissionTest.costlyCallsWaitForSlowFollowers`.
