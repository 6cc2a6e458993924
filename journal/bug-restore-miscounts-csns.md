# A restore's report counted 35 trillion CSNs

**How it showed.** After an `override-restart-rule`, a restore or a drill from an earlier backup reported `replayed_csns` of 35,184,372,088,788 for a replay of 3.

**Cause.** The replay subtracted its first CSN from its last. It stops at the start record of a restore, but runs through that of an override, where the CSN jumps to the next generation.

**Fix.** `Restores.countCsns` leaves out each jump.

**Test.** `RestartRuleOverrideTest.correctOverrideLosesNothingAndRestoresReplayThroughIt`.
