# One client core for scanners, the simulator and the load driver

## The problem

Release 0.1.0 passed its simulator and torture runs, and its Java client still lost and doubled writes. Against a local cluster of that release:

| Schedule | Result |
| --- | --- |
| Receive 1, copy the outbox, receive 1, open the copy, receive 1 | Three `committed` verdicts, stock 2 |
| Receive 5 at a cut site, reopen the outbox as another principal, heal | Stock 10 |
| Three receipts acknowledged at a cut site, outbox opened at another site, heal | Three refusals, no stock |
| The first node answers 401, or 413 without JSON | The outbox does not drain |
| `BigDecimal` 510 as a quantity | Refused as invalid |
| `onVerdict` throws | The write leaves the outbox, and `onError` is not called |

No check could have found these, because the simulator and the load driver each had a client of their own. The shipped one needed three threads a session
and did its own I/O, so neither could run it.

## The design

`io.oxbow.client.core` has all decisions and no I/O. Its hosts supply a scheduler, a transport, a storage and random bits.

- **Typed requests, not HTTP bytes.** The simulator has no HTTP server. `HttpCodec` is the one mapping for OkHttp and for the driver's Netty client.
- **Typed outbox records.** The driver's scanners discard them without encoding, and a simulated device is cloned by copying a list.
- **A monitor, not an event loop, in the shipped client.** A loop would add two thread handoffs to each call. The price is that a sync of one outbox delays
  the other calls of the same `OxbowClient`. A scanner has one outbox; a server with many busy ones should use several clients.

### When a refusal is final

A refused write is reported and skipped only if no node can hold it. Two simpler rules failed on paper:

- "Every write of a reopened outbox may be held" blocks a mistyped write for ever if the scanner rebooted while offline. So each record stores the highest
  sequence that may have been sent. For a lone write that mark shares the write's own sync.
- "Every unanswered attempt may be held" lets one hedge block a forbidden write for ever. So the client asks the silent node again, and takes its refusal
  as the answer to the earlier attempt. A 403 counts for only 60 s, because sites may share URLs, and the device may have moved.

### Slow links

"Do not hedge a request that is making progress" is not enough, since a socket buffer can take a whole batch at once, and the sender then sees no progress.
`BatchBudget` instead limits a batch to what the link has been seen to carry in a second, and allows the time for it. It shrinks only after 4 s, because an overloaded
node is slow at any batch size, and small batches would keep it from catching up. In virtual time at 256 kbit/s, 1,000 writes are each sent once (`DeliveryTest`).

While acknowledgements are slow, the failover timeout is twice the median of the last three, up to 2 s, and it halves every 2 s without one. It is also at least twice the fastest answer of the last 30 s. A Java batch holds from 1 KiB to 512 KiB, and a TypeScript batch starts at 16 KiB. A batch without an answer shrinks to a quarter. A request that ends without a response discards the node's idle connections, because the network may have dropped them all.

### Android

The signature check found `Stream.toList` and `CompletableFuture.copy` in code that had been written with Android in mind. It cannot see that Android's compiler turns
records into plain classes, which Jackson then cannot construct. `jackson-module-android-record` covers that. The client's unit tests were run once on classes whose
records had been rewritten in that way, and passed. Outbox lines now use CRC-32, since Android has CRC-32C only from release 14.

### Outboxes of 0.1.0

They name no principal. Giving their writes to the first opener would double them at a change of shift, so the migration reads the principal from the saved session token.
Only an outbox that never saved an acknowledgement falls back to the opener.

## The load driver

Its scanners are cores on its own Netty transport, which records every node's answer before the core sees it. Bulk backlogs stay outside the outbox: tens of millions of
writes would not fit the driver's heap, and a resend would hide a loss by the store.

The shipped client used to look up two pending writes every second. The core does so only while no verdict arrives, and then every 3 s.

Driver CPU seconds for `oxbow bench steady --sites 2 --rate 2000 --warmup-seconds 10 --duration 12s --parts peak`, run alternately on a busy 32-core machine:

| Run | 0.1.0 | On the core |
| --- | --- | --- |
| 1 | 8.43 | 10.68 |
| 2 | 8.43 | 9.37 |
| 3 | 8.66 | 9.55 |
