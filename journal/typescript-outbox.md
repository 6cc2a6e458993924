# The TypeScript outbox, version 2

## Problem

A restored, reset, shared or roaming outbox lost or repeated writes, in both clients. The conformance suite passed, because it injected faults only into nodes, and never into
a device or the path to the site. Its new scenarios fail on release 0.1.0. Both clients now follow the same rules; this entry has what was particular to TypeScript.
Except where stated, the rejected options were judged by reasoning.

| Problem | Choice | Rejected |
| --- | --- | --- |
| Applications implement `OutboxStore`, which could delete only a prefix. Queues and blocked chains finish out of order | The store numbers all writes itself, and the state says which are finished. `removedSequences` only frees space, so old stores keep working | One store for each principal: nothing could list what waits for whom |
| The state is rewritten by every change, and each page load is an opening | Remember 100 server sessions, about 3 KB | The Java client's 1,024, which its append-only format can afford |
| A version 1 outbox names no principal | Read it from the saved session token | Giving it to the first opener, which repeats the writes under another name. That remains only for an outbox without a token |
| `20.00` and `12345678901234567.89` do not survive a double | `Decimal`, a subclass of `Number` with the text, only where a `number` would change the text | A separate type for every fraction, which breaks all arithmetic on replies |
| A process id is reused after a reboot, and is copied with the directory | The lock's name covers the boot, the start time and the directory's inode | A Unix socket, whose path is limited to about 100 bytes; a lease, which depends on the clock |
| Each verdict stream takes one of six connections, which tabs share | Two Web Locks as permits; other sessions poll | A counter in the page, which misses other tabs; one stream for all sessions, which needs a new API and a shared worker |

## Progress that `fetch` cannot see

At 256 kbit/s the old clients sent each batch three times. `fetch` reports no upload progress, and socket buffers would hide it anyway. The first version built here raced readiness
probes, and hedged a large batch only if another node answered and its own did not. It was replaced, unmeasured, by the Java client's rule, which sizes a batch by the measured
rate and allows twice its expected transfer time. That costs up to 2 s before a full batch leaves a paused node, but both clients have one rule. A single write still fails over in 200 ms.

## Traps found while writing it

- A node of release 0.1.0 refuses the field `first` as `invalid`. That looks like a refusal that follows from the write's bytes, and would have discarded a whole outbox during an upgrade.
- The original of a copied outbox goes on in the old server session, with sequences that the copy uses in its new one. A verdict must match by session as well as by sequence.
- Two concurrent `dropReadGuarantees` calls each invalidated the other's response. They now share one request.
