# One site's costly calls stopped every other backlog

- **Found by** an independent tester (a model) of the commit group.
- **Symptom.** While one site drained 3,000 calls of 1.1 million steps, another site's 10,000 receipts got no verdict in 25 s. A large write at headquarters waited in the same lane, and a revocation behind it.
- **Cause.** Costly commands counted as backlog in flight, but the backlog's budget did not hold them back. With followers that report late, one was always in flight.
  The probe of the base latency waits for a moment without backlog, and holds the backlog lane meanwhile, so it never ended.
- **Fix.** A costly command counts as live load, like everything else that the budget does not control. Holding the costly lane during a probe would have left a second way to starve: one large costly block can fill the whole budget.
- **Cost.** The base latency now includes a costly command's, so backlog may add its target latency on top of that.
- **Why the checks missed it.** The tests of the costly lane had only live writes beside it, and followers without delay.
- **Test.** `AdmissionTest.backlogDrainsBetweenTheCallsOfACostlySite`.
