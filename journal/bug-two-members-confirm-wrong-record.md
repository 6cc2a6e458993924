# Two members with the same wrong record pass it to the others

**Open.**

- **Found by** the author of the [confirmations](bug-wrong-value-spreads-through-hints.md), by reading. It has been shown in one process, and never seen on real ones.
- **Symptom.** Two members have the same record wrong behind its checksums. If one prepares a block on that record and the other confirms it, the three healthy members install the result. All five then agree, so no digest finds it.
- **Cause.** A hint needs two readers, which are no majority of five.
- **The fault bound.** The guarantees allow one damaged disk at a time in the group, so two independent faults are beyond them. One fault can still become two copies: a member that needs a full checkpoint may take it from the diverged one, before that one's digests have reached the record.
- **Why the other fixes do not help.** A [second derivation](bug-wrong-hinted-result-is-installed.md) shows that the results follow from the values, and the values are wrong. The [digests of changes](bug-diverged-member-feeds-sites.md) agree, since all five install the same result.
  They do stop both members if a write uses the record without a hint or a supplied value, or if the verifier is a healthy member.
- **What a fix costs.** The healthy members see the same messages as in a run in which the value is right, unless one of them reads the record. Any two members can be the wrong pair, so each cold record needs three readers in place of two.
  The second read [doubled a storm's heal time](storm-0.8.md) until it was tuned, because each member's block cache must hold the sites that it reads. A third was not built. Comparing a received checkpoint with a third member would close only the case of one fault, and was not built either.
- **Workaround.** `pipeline.hint_audit_interval=1` makes each member read its own records.
- **Test.** `HintValidationTest.aWrongValueThatTwoMembersShareChangesNoRecord` is expected to fail.
