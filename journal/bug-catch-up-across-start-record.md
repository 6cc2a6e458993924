# A member could not catch up across an override's start record

**How it showed.** After a correct `override-restart-rule` under load, a returning member that took an incremental checkpoint stopped at every start with an integer overflow.

**Cause.** A restore flushes its start record alone, but a running member flushes it with the writes around it. `HistoryIndex.exportPostings` kept a CSN's distance from the start of that flush in 32 bits, and the record moves the CSN by 2<sup>45</sup>.

**Fix.** It sorts by a CSN's rank. Flushing the record alone would not have sufficed, since a member that imports a checkpoint chooses its own boundaries. No other code narrows a distance of CSNs.

**Test.** `RestartRuleOverrideTest.absentMembersCatchUpAcrossTheStartRecord`.
