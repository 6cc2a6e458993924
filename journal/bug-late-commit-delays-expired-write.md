# A recovery ran an expired write after another site's write that had seen it

**Open.** Release 0.4.0 has this bug too.

- **Found by** an independent tester (a model) of recoveries, on real processes: 3 of 3 runs.
- **Symptom.** Node c returned with a backlog and an upload of 32 kbit/s. Meanwhile its peer committed a reservation of 6 of 10 units, and another site saw that and got 4. The rest of the backlog committed later.
  The reservations' verdicts expired. After a restore and a recovery with no node missing, the second reservation took 10, and the first got `insufficient_stock`.
- **Likely cause**, from the code and not confirmed. `CsnEstimates.addCommit` makes a known CSN a lower bound for every later stamp of any origin. The backlog has earlier stamps than the peer's write, but committed later.
- **Not tried.** Apply a known CSN only to the writes whose causal past includes it.
- **Test.** `CsnEstimatesTest.lateCommitOfAPeerKeepsTheOrderOfTwoSites`, expected to fail. It is only a unit test of `CsnEstimates`, on the order of node c's log as inferred from the scenario: it shows the wrong estimate, not the wrong recovery.
- **Attempts at a simulator test.** With all nodes reporting, the simulator kept the order, also when a backlog of 40 writes at 4,000 bytes/s committed after both writes. In no run did the backlog commit partly before and partly after them, as it did on real processes.
  A recovery runs the copy with the lowest estimate, so node c's estimate alone does not explain the symptom. Why its peers' copies did not run first is unknown; check a fix on real processes.
