# A named session keeps its records for good

**Open.** Found by an independent tester (a model).

- **Symptom.** Each named session leaves about 110 bytes at every member, and each opening of an outbox starts one. A member's disk therefore grows without bound, however short the retention.
- **Cause.** A resend may come at any time, and only the [session's row](session-rows.md) shows that it is a duplicate.
- **Why it is open.** The rows can expire only if a session's name holds its creation time, so that nodes can refuse an old one. That changes the clients' protocol. `resend_age_ms` cannot replace it, since a client may omit it, and such a resend would run twice.
- **Test.** `OneWriteSessionTest.namedSessionsLeaveNoRecordsOnceTheirVerdictsHaveExpired` is expected to fail.
