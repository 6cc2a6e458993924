# A read that waited for a member's flush had no deadline

- **Found by** an independent reviewer (a model), from the code. A simulated member showed it for a record's history.
- **Symptom.** If a member stalled while a read waited for its next flush, the read was neither answered nor refused. Only the client's timeout ended it.
- **Cause.** `LogReads`, `FlushRequests` and `FleetChangeReads` each polled without checking a deadline or the member's readiness. A read also kept its lease or its slot.
- **Fix.** All three wait in `FlushWaits`. It refuses the read with `not_ready` once the member no longer accepts requests, or after 20 s.
- **Test.** `LogReadsTest.historyReadEndsAtAMemberWhoseFlushStalls`.
- **Cost.** A member whose flush takes over 20 s refuses such reads, and their clients try another.
