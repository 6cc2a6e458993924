# "Drains in" was empty halfway through a drain

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** The backlog was falling, but had no estimate.
- **Cause.** Only a site in the backlog lane had one, and the last 2,000 unsent writes take the live lane. The existing test lowers that threshold to 50. This cause gives the symptom in the simulator; the tester's own run was not repeated.
- **Fix.** An upload that has left the backlog lane keeps its estimate until it has no unsent write. There is still none until the backlog has fallen.
- **Cost.** None.
- **Test.** `DrainEstimateTest`.
