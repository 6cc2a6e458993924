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

## Open

While the pass runs, a node cannot append its peers' newer writes, which may depend on the merged ones. Cross-node reads wait for that one pass.
