# A recovery ran an expired write after another site's write that had seen it

**Open, and it has no test yet.** Release 0.4.0 has this bug too.

- **Found by** an independent tester (a model) of recoveries, on real processes: 3 of 3 runs.
- **Symptom.** Node c returned with a backlog and an upload of 32 kbit/s. Meanwhile its peer committed a reservation of 6 of 10 units, and another site saw that and got 4. The rest of the backlog committed later.
  The reservations' verdicts expired. After a restore and a recovery with no node missing, the second reservation took 10, and the first got `insufficient_stock`.
- **Likely cause**, from the code and not confirmed. `CsnEstimates.addCommit` makes a known CSN a lower bound for every later stamp of any origin. The backlog has earlier stamps than the peer's write, but committed later.
- **Not tried.** Apply a known CSN only to the writes whose causal past includes it.
- **Attempts at a test.** The simulator kept the order when node c was cut, cut in one direction, or had a backlog of 40 writes and 4,000 bytes/s to its peers.
