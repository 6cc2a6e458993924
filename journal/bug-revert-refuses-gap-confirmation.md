# A revert across a gap always failed

**How it showed.** `admin revert --after CSN` with a CSN before a gap reverted the resubmitted writes, listed `confirm_gap` as `refused`, and exited with 1. Its advice, to make the opposite change, cannot be followed.

**Cause.** The confirmation is a write that changes an internal record, and the planner took it for a change of exceptions.

**Fix.** The planner passes over it, as it does over seal markers and reverts.

**Test.** `RevertAcrossGapTest`.
