# A resent backlog advanced one write in each request

- **Symptom.** A scanner left its site before it had seen its verdicts, and resent the writes at a site that may not write their partition. Each batch got one verdict or one 410, and then `sequence_gap`. With expired verdicts the client advanced one write in 3 s.
- **Cause.** Before a site refuses a write's content, it looks up all writes of the batch at the commit group. But it checked each write's predecessor first, and a write that was answered from that look-up is in no log here.
- **Fix.** A write whose predecessor the node lacks is answered from the look-up too, if that found a verdict or its expiry. Nothing is logged for it, so the order of the session is not affected.
- **Test.** `RoamingResendTest`.
