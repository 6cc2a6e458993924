# A gap reordered writes whose verdicts had expired

- **Found by** the developers of release 0.7.0, in the simulator. It was first recorded as a limit, which an independent reader (a model) rejected, since a fix is possible.
- **Symptom.** A cut site reserves the whole stock. Another site reserves it too, and then receives as much again. All three writes commit, the cut site's last. Their verdicts expire, and a gap loses them. The cut site's write then ran first, and the other reservation was rejected and listed as `verdict_changed`. By default this needs a gap that reaches back over 7 days.
- **Cause.** Only the verdict held a write's CSN. Without it, `ResubmissionScan` sorted the write by the CSN at which it was accepted. [A second gap](bug-second-recovery-misorders-expired-writes.md) also mixed such estimates with CSNs of a later generation.
- **Fix.** Each site node logs the CSN of every write of its replica set (`CommitOrderLog`), from the frames that it applies. After a snapshot, a crash or damage, it scans its stored verdicts for the missing range, and then copies that range from a peer. The copy is needed because the leader runs the earliest copy of a write, so one node with an estimate would spoil the order of all.
- **Cost.** A new log and two messages between site nodes. The log takes up to an eighth of `site.retained_write_bytes` more, and is synced every 10 s while the set commits. Each snapshot, and most restarts under load, cause a background scan of the set's verdicts and a read of one peer's log. Their time was not measured.
- **Test.** `ExpiredOrderTest`. Three of its tests had accepted a listed change, and now require the former order.

## Options

| Option | Why not |
| --- | --- |
| The commit group stores the CSNs when the verdicts expire | They would need a quota for each set at every member, and would enlarge each site's snapshot |
| Look the verdicts up when the tentative log is truncated | A quiet site truncates after they have expired, and a drain would decode every write again |
| A node that lacks a CSN sends the write last | That is worse than the estimate if no other node holds the write |

## Limits

A write keeps the estimate if its verdict expired before the upgrade, or if the gap comes before a node has filled its missing range and that verdict has expired.
