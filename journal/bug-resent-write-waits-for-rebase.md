# A resent write waited 2 s although the node had its verdict

- **Found by** `FailoverDuringDrainTest` at commit 1b5f3454. Later commits changed its schedule, which hid the bug.
- **Symptom.** A scanner resent a write whose commit was in a long rebase. The acknowledgement took `site.rebase_wait_millis`.
- **Cause.** A request waited for any rebase that changed its session. The wait serves predictions, and a decided write needs none.
- **Fix.** Only a rebase that inserts the session's writes delays it. A decided write gets its verdict from the rebase's commits at once, as it did after the wait.
- **Cost.** Its successor waits for the view for at most `site.session_wait_millis`, and is then `deferred`. It had up to 2 s.
- **Test.** `LongRebaseTest.writeThatOnlyTheRunningRebaseHasGetsItsVerdictAndASuccessor`, now also with the default wait.
