# Without DNS, a site could not fail over to a commit node that it had never dialed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** DNS failed, and so did the node with the uplink and `hq-1`. The site's other nodes got no verdicts, although four members were up.
- **Cause.** A node recorded only the names that it had dialed, and one without the uplink dials almost no member.
- **Fix.** From its start, and after each change of the topology, a node looks up every commit node and every node of its replica set that has no recorded address, until it has one.
- **Cost.** One more thread, which is idle once all names are known.
- **Why the checks missed it.** Only the cache was tested, not what fills it.
- **Test.** `LinkTest.recordsTheAddressOfACommitNodeThatItHasNeverDialed`.
