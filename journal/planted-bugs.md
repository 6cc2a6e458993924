# Planted bugs

A simulator that passes proves little until it has been seen to fail. `simulator/planted-bugs/run.py` applies each substitution of
`bugs.toml` to a temporary copy, and runs seeds from 1 until one fails. Ten of the fifteen bugs are caught. The seeds are those of the commit
"Aim faults at acknowledgements and at bare majorities"; any later change to the nodes or the simulator changes them.

| Bug | Seed | First violation |
| --- | --- | --- |
| `acknowledge-before-sync` | 1 | `AcknowledgedWriteSurvives` |
| `one-disk-counts-as-replicated` | 1 | `AcknowledgedWriteSurvives` |
| `vote-from-old-disk` | 2 | A site's digest differed from a majority of the commit group |
| `skip-duplicate-check` | 1 | `SessionGuarantees` |
| `ignore-session-token` | 1 | `SessionGuarantees` |
| `drop-deletion-from-snapshot` | 2 | `AtMostOnce`: a read returned a deleted record |
| `reuse-origin-id` | 24 | `ExactlyOneVerdict` |
| `miss-a-replay` | 2 | `ConsistentView` |
| `keep-stale-speculative-execution` | 1 | `IdenticalPrefix` |
| `ignore-requires` | 1 | `SerialExecution` |

## What the misses taught

With faults at random times only, the first three bugs each passed 20 seeds. Their windows are short, or need three faults in one order. The
injector now also cuts power, or empties a disk, at the moment of an acknowledgement, and empties one disk of a bare majority. All three then
failed within two seeds.

These are not caught yet, so `bugs.toml` marks them `known_miss`, and `run.py` plants them only by name. The reasons come from reading the code.

| Bug | Seeds tried | Likely reason |
| --- | --- | --- |
| `truncate-commit-log-before-flush` | 100 | The flush is the next task of the same loop, so power must fail between the two. `CsnMonitor` was added for this bug, and has not seen it. |
| `publish-verdicts-before-overlay` | 100 | A rebase takes almost no simulated time, and the checker models tentative reads only of records that one session writes. |
| `skip-peer-block-base-check` | 24 | It needs a peer that lacks commits while it receives the entries that follow them. |
| `skip-upload-block-base-check` | 20, before the aimed faults | `commit_skipped_blocks` was 0 in 60 seeds: the leader closes its upload links when its term ends, so no gap reached the check. |
| `latest-read-without-read-index` | 24 | It needs a deposed or lagging member to answer just after another has reported a verdict. |

The second miss showed that requests almost never arrived during a rebase. A `SLOW_REPLAY` fault now stretches rebases over up to seconds. Whether
that catches the planted bug was not established; its run timed out.

## Fuzzing

Thirty seconds of Jazzer each (1.1 to 1.8 million inputs) on tokens, queries, blocks, verdict runs and exception records found two gaps, whose
inputs are now regression tests. A scan query could name a partition with U+0000, which throws on a reader thread. A verdict run could start
after the last sequence in its own key.
