# A read that waits for a member's flush has no deadline

- **Found by** an independent reviewer (a model), from the code. A simulated member showed it for a record's history. Open.
- **Symptom.** If a member stalls while a read waits for its next flush, the read is neither answered nor refused. Only the client's timeout ends it.
- **Cause.** `LogReads.scheduleScan` polls without checking a deadline or the member's readiness. So do `FlushRequests` and `FleetChangeReads`, where a read also keeps its lease or its slot.
- **Possible fix.** End these waits with `not_ready`, as `ViewReads` does.
- **Test.** `LogReadsTest.historyReadEndsAtAMemberWhoseFlushStalls`, an expected failure.
