# Members of two releases ran a write on different rows during a recall

- **Found by** an independent tester (a model), by reading the [change](bug-recalled-pallet-leaves-unlisted.md), before release 0.8.0. A unit test showed the additional read. No divergence was seen on real nodes.
- **Symptom.** During a recall by value, a write to a large pallet with a field such as `retailer` ran again on the whole record. A member of release 0.7.0 changes only the head, and the two runs can store different rows.
- **Cause.** The search for `retained_restrictions` did not depend on the feature version. A head cannot rule out that field if a cold field starts with the same letters.
- **Fix.** A write reads the field only once the upgrade is finalized. No earlier write stores it.
- **Cost.** None.
- **Test.** The freight pack's `UpgradeTest.recallReadsNoBodyForRetainedRestrictionsBeforeFinalization`.
