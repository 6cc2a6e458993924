# A revert hid damage to its member's data

- **Found by** an independent reviewer (a model), from the code.
- **Symptom.** A revert that read a damaged segment of the write log failed with `failed_precondition`. The member stayed ready, and repaired nothing.
- **Cause.** Every failure of the planning worker became the command's reply.
- **Fix.** `PlanBuilder` reports damage in the member's own write log and store, which stops the node for its repair. Damage to a backup or to the scratch copy still fails only the command, and so does a replay that gives other verdicts.
- **Cost.** None.
- **Test.** `FileDamageTest.revertThatReadsADamagedWriteLogStopsItsMember`.
