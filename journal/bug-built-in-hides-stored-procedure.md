# A new built-in procedure hides a fleet's own

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A fleet of 0.6.0 had its own procedure `lift_restriction`. After the upgrade, new calls got 403, and a member that replayed the registration rejected it, and so rejected calls that had committed.
- **Cause.** The execution of a registration compared its name with the built-in procedures of the running release. A call without a version always went to the built-in one.
- **Fix.** Only the node that accepts a registration checks the name. A call that the built-in procedure refuses goes to the stored one.
- **What remains.** A call without a version that both accept runs the built-in procedure, as in 0.7.0. The other rules that 0.7.0 added have not been read for this mistake.
- **Test.** `CatalogTest.procedureKeepsWorkingOnceABuiltInOneHasItsName`.
- **Cost.** None.
