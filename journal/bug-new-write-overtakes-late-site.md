# A roaming session's new write overtakes its write at a late site

This bug is open.

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** A session committed a write at a site that misses the recovery's wait. Its next write is at another replica set, and had not reached the lost group. That one runs first, and may be rejected. The earlier one is listed as `late_write`.
- **Cause.** The [hold](bug-late-site-reorders-roaming-session.md) covers reported writes. A tail is uploaded after the release, and the group does not check an upload's predecessors.
- **Why it is open.** No fix lets the other sites go on. A site must accept the write, at any time after its report, and cannot tell whether the predecessor is late or was lost with headquarters. Its tail commits in order. So the write either runs first, or stops all of its site's verdicts until the late site returns. The second is what a `--wait-seconds` longer than the outage does. Stopping only the affected site's upload was not tried.
- **Test.** `RecoveryOrderTest.newWriteAtAnotherSiteDoesNotOvertakeALateSite`, which is expected to fail. The restore seeds excuse the order of this one write of a roaming session that has a `late_write`.
