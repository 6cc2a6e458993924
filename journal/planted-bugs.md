# Planted bugs

A simulator that passes proves little until it has been seen to fail. `testing/simulator/planted-bugs/run.py` applies each substitution of
`bugs.toml` to a temporary copy, and runs seeds from 1 until one fails. All fifteen bugs are caught. The seeds are those of the commit
"Add a reader without a token, and two aimed faults, to the simulator", where they pass without the bug; any later change to the nodes or the
simulator changes them. Seeds ran in parallel, so each is the first that reported, and not always the lowest.

| Bug | Seed | First violation |
| --- | --- | --- |
| `acknowledge-before-sync` | 1 | `AcknowledgedWriteSurvives` |
| `one-disk-counts-as-replicated` | 1 | `AcknowledgedWriteSurvives` |
| `vote-from-old-disk` | 77 | `CommitIsDurable` |
| `skip-duplicate-check` | 1 | `ConsistentView` |
| `ignore-session-token` | 16 | `SessionGuarantees` |
| `drop-deletion-from-snapshot` | 16 | A site's digest differed from a majority of the commit group |
| `reuse-origin-id` | 124 | `ConsistentView`; seeds 1 to 120 miss it |
| `miss-a-replay` | 16 | `ConsistentView` |
| `keep-stale-speculative-execution` | 16 | `ConsistentView`, on a commit node |
| `ignore-requires` | 76 | `SerialExecution` |
| `truncate-commit-log-before-flush` | 76 | A node restarted behind a CSN that it had published |
| `publish-verdicts-before-overlay` | 18 | `ConsistentView` |
| `skip-peer-block-base-check` | 26 | `ConsistentView` |
| `skip-upload-block-base-check` | 76 | `ConsistentView`, on a commit node |
| `latest-read-without-read-index` | 16 | `CommitIsDurable` |

## With the view oracle, the client's core and shorter fault phases

The bugs were planted again at commit 3ce0048, where seeds 1 to 24 and 29 pass without them. Eight of eleven seeds now inject faults for 10 s instead of 20 s.

| Bug | Seed | First violation |
| --- | --- | --- |
| `empty-members-admit-each-other` | 1 | `CommitIsDurable` |
| `empty-member-is-not-flagged` | 8 | `ConsistentView`, in a change feed |
| `binding-conflict-on-a-lagging-view` | 1 | `ConsistentView` |
| `verdict-in-token-is-ignored` | 1 | `ExactlyOneVerdict`: a final status became tentative |
| `one-session-for-every-opening` | 1 | `AlwaysWritable`: `sequence_reused` |
| `refuse-a-write-that-another-site-holds` | 1 | `AcknowledgedWriteSurvives` |
| `no-invalidation-of-contended-keys` | 1 | `ConsistentView`: the view oracle |
| `pick-any-holding-with-the-id` | 3 | The check of the goods |
| `create-moved-pallet-again` | 2 | The check of the goods |
| `judge-rights-at-commit` | 1 | `AcknowledgedWriteSurvives` |

Of the first fifteen, `one-disk-counts-as-replicated` now takes 13 seeds, `truncate-commit-log-before-flush` 17 and `reuse-origin-id` 29. The other twelve are caught within seven seeds.

## What the misses taught

With faults at random times only, the first three bugs each passed 20 seeds. Their windows are short, or need three faults in one order. The
injector now also cuts power, or empties a disk, at the moment of an acknowledgement, and empties one disk of a bare majority. All three then
failed within two seeds.

The last five of the table then still passed 20 to 100 seeds. These additions were made for them. They went in together, so only the upload's
was seen to be necessary by itself.

| Bug | Why it was missed | Addition |
| --- | --- | --- |
| `truncate-commit-log-before-flush` | Power must fail between two tasks of one loop. | A power loss a few disk operations after a segment is deleted. |
| `publish-verdicts-before-overlay` | A scanner's token makes a node wait until the faulty view has passed. | `SimulatedObserver` reads a session's own records without a token, from any node of its site. |
| `skip-peer-block-base-check` | The same, and it needs a peer that lacks commits while it receives the entries that follow them. | The observer, and a fault that reconnects a lagging node with a slow disk to a site that is cut off. |
| `skip-upload-block-base-check` | A gap arises only if a command's memory budget splits an entry while the next block is in flight. | Budgets from 2 KiB. With 16 KiB or more, 24 seeds missed it. |
| `latest-read-without-read-index` | No client sent `latest` reads straight to a member that was cut off. | The observer does. |

The observer's check was wrong twice, and correct code failed it. A node that lags accepts a write on the token's word and defers it, so later writes
run without it. The first correction exempted views below the token's CSN, and about 2% of seeds still failed: the gap lasts until the deferred
write itself commits. The check now skips those views, and [guarantees.md](../docs/reference/guarantees.md#not-promised) states the gap.

`reuse-origin-id` is now the weakest catch. A fault that restarted an isolated node on an old disk did not catch it in 60 seeds, and was dropped.

## Fuzzing

Thirty seconds of Jazzer each (1.1 to 1.8 million inputs) on tokens, queries, blocks, verdict runs and exception records found two gaps, whose
inputs are now regression tests. A scan query could name a partition with U+0000, which throws on a reader thread. A verdict run could start
after the last sequence in its own key.

## Five gaps

Each bug ran with seeds 2 to 5, before and after [the checks changed](changed-checks.md#five-gaps-that-were-closed). Those seeds pass without it.

| Bug | Before | After |
| --- | --- | --- |
| `runner-ignores-requires` | The oracle missed it. `OwnedOutcomeStands` failed in two seeds | The reference run fails in all four |
| A site that has lost a disk refuses its scanners' reads for good. It needs a hook in the harness, so `bugs.toml` lacks it | Missed | Two seeds do not converge |
| `moved-deferred-ids-have-no-owner` | Missed | Seed 2 fails `IdenticalPrefix`. With only the lower capacity, all four pass |
| `first-copy-is-not-promoted` | Not run: seeds 1 to 40 had no promotion | Seed 5 fails `ConsistentView`. Five of the 40 had a promotion |
| The executor rejects a write once C2 omits an exception's message. It ran in system tests, and is not kept | `StormBenchmarkTest` passes | `OptimizingCompilerTest` fails |

A runner that wrongly suspends every 50th write was caught before too, and is not kept.
