# A client of headquarters with more than eight sessions stalled after a recovery

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** One site node was missing. Of a process's ten outboxes, which had written only at headquarters, two got `not_ready` until that node reported.
- **Cause.** [An earlier fix](bug-headquarters-write-overtakes-late-site.md) required the predecessor's verdict in the token, which keeps the marks of only eight sessions.
- **Fix.** A token with eight marks counts as covering the predecessor. Its `hasSiteWrites` survives the eviction of a mark.
- **Cost.** A client that discards its token, and then uses eight sessions at headquarters alone, is no longer kept behind its earlier writes at a late site. The client libraries save the token in the outbox.
- **Why the checks missed it.** Every test's client had one or two sessions.
- **Test.** `HeadquartersOrderTest.clientOfHeadquartersContinuesMoreSessionsThanItsTokenHasMarks`.
