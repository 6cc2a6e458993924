# Verdicts ahead of a lagging feed

**Not built, because [no design keeps every promise](#why-no-design-keeps-every-promise).** A prototype let a read follow a verdict at a lower CSN, which both history checkers forbid.
Its commit no longer exists, so the two tables below are all that remains of it. The [last section](#found-on-the-way) is merged.

## Problem

At 64 kbit/s, while a neighbour rewrote 3,000 shared records 1,500 times a second, a site's verdicts took 44 to 47 s after 90 s, and ever longer. A verdict travelled in
the frame of its CSN, behind every earlier change. [Merging](resumable-fragments.md) bounds that lag by the size of the changed keys, but nothing bounds those.

## How the verdict travels

| Option | Why not |
| --- | --- |
| Each waiting request asks the commit group | One query for each scanner and poll crosses the thin link, and an answer that takes longer than `wait_ms` is never used |
| A priority lane inside the feed's link | The messages of a link are in order, and a fragment of another message would break a resumable prefix |
| **A second link with the replica set's partition** | The prototype's choice. The member reads it as it reads a frame, and a router's fair queue gives it a share |

The verdicts then cross the link twice. In a heal nearly all of the feed is the site's own writes, so that would only add bytes. The link therefore opens only
after the feed has brought 200 bytes for each write that is still undecided.

## What the token says

| Option | Why not |
| --- | --- |
| The verdict's CSN, as for a verdict fetched from the commit group | Every read would wait for a feed that may never catch up, and would be refused during a cut |
| Nothing | A node that has restarted would answer `tentative` for a verdict that the client has seen |
| The session's `verdictSequence` without the CSN | Other code takes that for a write within the token's CSN, and would drop read-your-writes |
| A mark of its own | It took one of the token's eight, and a committed read with a look-up's token did not wait. An independent tester (a model) found both |
| **`earlySequence` in the session's mark, which also covers the write** | The prototype's choice. Only look-ups and retries read it, and nodes of 0.6.0 pass its encoding on |

The cost is that a tentative read after an early verdict can have a lower CSN than that verdict, and still show a prediction that the verdict has overturned.
Both history checkers had assumed otherwise, and the prototype exempted the verdicts that their token marked as early.

## Why no design keeps every promise

Let the shared partitions change at r bytes a second, in keys that do not repeat, over a link of b < r. After t seconds the site lacks (r - b)t bytes of the prefix at the newest CSN. No encoding avoids that, since the values can be random.

A client that has seen a verdict at CSN c then reads with its token. `SessionGuarantees` says that the read shows the write as it committed, and does not go back. `ConsistentView` says that it shows one committed prefix
with a tail. Together they require the whole prefix through c. A site has four ways to answer:

| The read after an early verdict | What breaks |
| --- | --- |
| Comes from the site's older prefix | `SessionGuarantees`: it can show a prediction that the verdict has overturned. This was the prototype |
| Comes from a view in which only some partitions, or only that write's records, are at c | `ConsistentView` and `IdenticalPrefix`: a write that spans partitions is torn, or a record is ahead of those that it was computed from |
| Waits for c, or gets `session_ahead` | The site's main job. Reads stop for (r - b)t / b seconds, and throughout a cut. Today they take milliseconds, and only the verdict waits |
| Goes to the commit group | The same in a cut. Otherwise each read crosses the saturated link, against a limit of 20 ms, and lacks the session's later tentative writes |

So a bound on the verdict's delay costs either a guarantee of reads or their availability. Oxbow keeps both, and the verdict waits. The bound holds when the changed keys repeat, since [merging](resumable-fragments.md) then makes r small.
Otherwise the remedy is the operator's: a subscription without the busy partition, or a faster link. A client that needs the verdict alone can ask a commit node, and not use that reply's token at its site.

## Found on the way

- The simulator's new check of a flapping uplink failed at a site with a peer site. The nine links between them each carried about 1 KB/s of status messages, at a site with 8 to 16 KB/s.
  Their interval and the lease now grow with the round trip.
- The check's long run let a cloned outbox's verdicts expire. The Java client then resolved one write in 2 s, since it continued its look-ups only with writes that it had sent itself.
  It now continues with any that is known to be decided.
