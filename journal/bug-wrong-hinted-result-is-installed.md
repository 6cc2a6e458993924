# One member's wrong computation reaches all five

- **Found by** a model that read the commit group's code. It has been shown in one process, and never seen on real ones.
- **Symptom.** A member prepares a block, reads the right records and computes a wrong result, as after bad memory or a bug. The others install that result. All five then agree, so no digest finds it.
- **Cause.** A [confirmation](bug-wrong-value-spreads-through-hints.md) covers the records that a hint read, and not the results. Only an audit executes the block again: at most one hint in 256.
- **Workaround.** Set `pipeline.hint_audit_interval=1` at every member. Each then executes every block, which gives up what hints gain in a drain.
- **A fix** would have the second member execute the block and confirm its results too. It has not been tried.
- **Test.** `HintValidationTest.anUnauditedWrongExecutionChangesNoRecord` is expected to fail. `anAuditReportsAWrongExecution` has the same hint, audited, and passes.
