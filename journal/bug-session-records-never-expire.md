# A named session keeps its records for good

**A limit, since no fix keeps the promises.** Found by an independent tester (a model). An independent reader (a model) agrees with the argument.

- **Symptom.** Each named session leaves about 110 bytes at every member, and each opening of an outbox that writes starts one. A member's disk therefore grows without bound, however short the retention.
- **Cause.** A resend may come at any time, and only the [session's row](session-rows.md) shows that it is a duplicate.
- **Test.** `OneWriteSessionTest.namedSessionLeavesTwoRecordsOnceItsVerdictsHaveExpired` checks that no more remains.

## Why no fix is possible

Two promises apply however late a copy arrives: a resend takes effect once (`AtMostOnce`), and a queued or acknowledged write that has not run is run.

Take n devices, each with one write in a session of its own, and with a lost reply. Any subset of those writes may have committed. Let the devices be switched off for longer than any retention, and then resend. A request is the same whether or not its first copy arrived, so only the fleet's state can decide whether to run it. That state must tell 2^n subsets apart, so it has at least n bits, whatever the names look like. If clients choose the names, it needs about as many bits as a name has random ones.

| Design | What it breaks |
| --- | --- |
| Names that hold their creation time, and a refusal of old ones | A device or a site that returns after the retention loses writes that never ran. A wrong clock does the same at once. Programs that choose their own names still leave rows |
| `resend_age_ms` | A client may omit it, and its resend would run twice. With it, an old first copy is lost as above |
| The client closes a session once it has all verdicts | A restored or cloned outbox still holds that session's writes, and resends them |
| One row for each outbox, with a floor of its closed sessions | A clone has the same id, so the floor would cover the clone's unsent writes |
| A Bloom filter of expired names | At a fixed size it fills up, and then refuses new sessions |
| Pages of bits, as for [one-write sessions](session-rows.md) | Nothing, but it only lowers the constant, and needs numbered names. A clone would repeat a number, which is why each opening draws a random name |

None of these was built.
