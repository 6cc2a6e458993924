# Two members with the same wrong record pass it to the others

- **Found by** the author of the [confirmations](bug-wrong-value-spreads-through-hints.md), by reading. It has been shown in one process, and never seen on real ones.
- **Symptom.** Two members have the same record wrong behind its checksums, as when one was rebuilt from the other's checkpoint. If one prepares a block on that record and the other confirms it, the three healthy members install the result. All five then agree, so no digest finds it.
- **Cause.** A hint needs two readers, which are no majority of five.
- **Status.** Open, and no fix has been tried. A third reader would close it, but reads each cold record a third time in a drain. Until then, `pipeline.hint_audit_interval=1` makes each member read its own records.
- **Test.** `HintValidationTest.aWrongValueThatTwoMembersShareChangesNoRecord` is expected to fail.
