# No link opened over a round trip of 0.8 s

- **Found by** an independent tester (a model) of the whole system.
- **Symptom.** After a cut, a site with a round trip of 0.8 s got no verdict in 45 s. Without TLS it took 1 s. Links that had stayed open worked.
  So the fix in [bug-slow-query-link-never-answers.md](bug-slow-query-link-never-answers.md) did not help its own case on real processes.
- **Cause.** `link.connect_millis` (2 s) covered the whole set-up, which takes two round trips, and three with TLS.
- **Fix.** It covers each step: the socket's connection, and each answer of the other end, restart it. `transport.handshake_timeout_millis` bounds the whole.
- **Not chosen.** A longer timeout after failed attempts would delay the reconnection after every long cut.
- **Cost.** None for a peer that does not answer. A round trip must still be below 2 s. Raft's links keep one timeout for the whole set-up.
- **Why the checks missed it.** A simulated link opens in one round trip, and no test of real processes has so long a delay.
- **Test.** `LinkTest.connectTimeoutAppliesToEachStepOfTheSetUp`.
