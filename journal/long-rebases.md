# Acknowledging writes during a long rebase

## The problem

Two 30-minute runs of `oxbow torture --rate 40` had 62 and 131 `AlwaysWritable` stalls, in 4 and 8 episodes. The longest was 62 s. Both machines were saturated,
which was the first guess and only a multiplier. The refusals in the histories showed two causes, and nearly every episode followed a costly batch at that site.

| Refusal | Cause |
| --- | --- |
| `overloaded` at every ready node | A session could not write while a rebase inserted its writes, or decided writes that the view lacked. Hedging puts most sessions' writes into several logs, so that was nearly all of them. A changed subscription, or a roaming scanner's deferred write that arrived out of order, replayed the whole tail. With 600 costly writes in it, that is 15 s of CPU time, on all three nodes at once. |
| `outcome_unknown` for a write hundreds of sequences back | A look-up during such a rebase answered `session_ahead`, so the client resent from its oldest pending write. Its token showed that write's verdict, which the cut site could not fetch. The client repeated that one batch until the uplink returned. A reopened outbox got there without any rebase. |

Blocked disks, wiped peers and client timeouts caused none. The simulator missed the first cause because execution takes no simulated time. It has no limit on stalls for
a scanner whose token is ahead of a cut site, and so missed the second.

## Options

| Option | Assessment |
| --- | --- |
| Make rebases short: never insert during a full replay, and replay only what follows an inserted deferred write | Done, since both save work. It bounds nothing: costly writes can really depend on an inserted one. |
| Hide the insertions from the session, and let the client resend | Needs two versions of every session's rows. Not built. |
| Log the write under a second origin that is published later | The session's sequence and retries would need a third place to look. Not built. |
| Accept the write as deferred until its verdict | Blocks the session's reads for the rest of an outage. |
| **Append it unexecuted, and let the running rebase run it** | Chosen. The pass visits every appended write anyway. |

The write is logged with the prediction `deferred` and the awaited CSN 1, so peers run it wherever they run its predecessor. The node's own CSN would have exempted it from
following a deferred predecessor, which the view cannot yet see. A peer that has run it has also published the inserted entries, so no token from there is covered here too early.

The wait counts from the rebase's start. With a fixed wait for each request, a client's batches would not grow, and a resend of 800 writes would take 13 requests of that length.

A write that only the rebase's commits have is answered with its verdict from them, and its successor waits for their CSN like a roaming scanner's.

For the second cause, `outcome_unknown` now carries the end of the decided sequences, and both clients go on from there. Skipping every acknowledged write on
`outcome_unknown` would have needed no new field, but misses a reopened outbox, whose writes are not acknowledged in that opening.

The changes were measured only together; see [torture.md](torture.md).

## Bounds on a rebase, and merges

| Event | Writes that run again |
| --- | --- |
| Writes commit with the effects that were predicted | None |
| A committed record changes, or a write enters, leaves or changes its effects | Exactly those that would now read a different value, absent records included |
| A record appears in the interval that a [range read](../docs/internals/replay.md#range-reads) covered | That write |
| The catalog changes, as when an [index](../docs/developers/indexes.md) is registered | All. The rebase waits while the tail drains faster than it could be replayed (`site.pacing.FullReplayDelay`) |
| A snapshot is installed | The same. After a large, full or restarted transfer, the rebase reads each key of the tail from the store to find them |
| A snapshot changes the subscription or the history | All |
| A peer's write that waits for commits sorts into the tail | All that follow it |

A rebase runs in steps of one write each, between requests. Reads and new writes use the published view meanwhile, and the result replaces it
atomically. Each write accepted during a rebase advances it by two steps, so it always ends; a costly replay is spread over many cheap writes. Frames that arrive meanwhile share the next
rebase, which keeps the cost linear even when the whole tail is one chain on a key that other sites keep changing. A rebase normally holds at most
`site.rebase_bytes` of changes. If rebases replay at least half of the remaining tail, or more writes than they remove from it, the node drops that list and goes on applying frames, and the next rebase reads the tail's keys
from the store instead. Watchers then scan again.

The published view cannot predict a write whose predecessor the running rebase inserts. Such a write waits until the rebase is `site.rebase_wait_millis` old. Then it is
appended *unexecuted*: the published view lists it as deferred, and that rebase runs it. A retry of a write that only the rebase's commits have gets its verdict from them.

When two sides of a split rejoin, each receives a tail that interleaves with its own. Those writes wait in the log until the stream ends, or until they
outnumber the writes that they may replay (`site.pacing.MergePolicy`). One rebase then reads them from the log in batches, so a merge runs each write about once.
Meanwhile each block names the view that its sender publishes, and a node appends that view's writes ahead of the merged ones (`site.replica.PeerViews`).
It cannot once its own new writes sort among them. A tentative read or scan whose token is still uncovered after 25 ms therefore also goes to the site's other
nodes, and one that covers the token answers it (`site_forwarded_reads`). During a merge of long tails, such a peer also takes the client's calls (`site_forwarded_writes`), so that one node keeps covering its token. A watch, a dry run, or a token that no single node covers still waits or gets `session_ahead`.
