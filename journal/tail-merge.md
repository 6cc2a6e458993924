# Merging two tails

## Problem

A rebase inserted at most 8,192 writes, and each rebase replayed the tail after them. Two sides of 400,000 reservations took 10 million replays and 134 s.
The property tests compared answers, not work, and no benchmark inserted anything.

## Options

| Option | Judgement |
| --- | --- |
| Larger batches on the heap | Linear only if the batch grows with the tail, and the heap with it |
| A pass that waits for the stream | One pass, but a slow peer would hold back commits for the whole transfer |
| Wait in the log, then one pass that pulls batches | Chosen. It starts when the stream has been idle for 300 ms, or has more writes than it can cause to replay |

Only the last was built. Batches are pulled only between the loop's tasks: an accepted write also pays for steps of a pass, and must not see its session change meanwhile.

`TailMergeTest`, with 40,000 writes a side, had 144,952 replays before and has at most 40,000 now.

`tools/bench/scripts/site_stalls.py` ran with 0.1.0 and with commit 3ce0048, once each on three idle 8-core machines:

| Figure | 0.1.0 | Now |
| --- | --- | --- |
| Merge of 400,000 writes a side, in s | 95.3; 110.5; 119.9 | 17.1; 17.7; 19.1 |
| First listing after 400,000 cleared exceptions, in ms | 155; 242; 239 | 204; 182; 322, in slices |
| The next four listings, in ms | 130 to 305 | 0 to 2 |
| `latest` scan of a full page at 5 Mbit/s | HTTP 503 after 3.0 s | 1,000 records in 6.3 s |

## Reads during the merge

While the stream or the pass runs, a node cannot append its peers' newer writes, which may depend on the merged ones. A scanner that wrote at one of the two nodes that never split
and read at the other got `session_ahead` for that long.

| Option | Judgement |
| --- | --- |
| Peers report their published vectors, and a node appends what a peer has published | [Added later](bug-tail-merge-refuses-reads.md), beside the last option. When both nodes accept writes, half of the peer's sort before the node's own, and need a rebase inside the running one |
| Build the merged view beside the published one | Not built. It doubles the view's memory and the sessions' state, and the two nodes still publish at different times |
| Let a peer that covers the token answer the read | Chosen. It also serves during a long rebase onto commits, and changes nothing in the view |

The read goes to the peers after a tenth of `site.session_wait_millis`, and keeps waiting locally. A peer answers only if it covers the token at once, so a read is never forwarded twice.

## Open

A token that names new writes of both nodes is covered by neither until the pass ends, so [writes are forwarded too](bug-tail-merge-refuses-reads.md). Watches and dry runs are not forwarded.
