# One catalog change stopped a draining site's verdicts, and delayed a revocation

An independent tester (a model) revoked a token while a site with 390,000 pending writes was cut. After the link returned, the group had committed them all in 13 s, but no node of the site showed a verdict for 43 s.
The revoked token was served for as long. It probably also explains a `torture` run in which a site's CSN stood still for minutes, which was not repeated.

## Cause

Any change of the catalog [replays the whole tail](bug-catalog-change-not-replayed.md). The first frames after a heal have such a change whenever the fleet changed during the cut.
That rebase ran writes whose verdicts were already in the commit log, could not be abandoned, and published nothing meanwhile. Authentication read the published catalog.

## First fix

- Requests and links are checked against the newest stored catalog.
- `FullReplayDelay` postpones a full replay while the tail shrinks faster than a replay would run it. It measures the net change, so new writes cannot postpone it for ever.

| Variant | The site is current after | Replays | Revoked token served |
| --- | --- | --- | --- |
| Before | 43 s | 390,063 | 44 s |
| A window of 2 s | 42 s | 377,341 | 0 s |
| A window of a quarter of the expected replay | 12 s and 11 s | 10,198 and 7,669 | 0 s |
| No catalog change | 7 s | 58 | |

The machine was busy with other jobs. The short window ended while the upload was still starting.

That left the site without verdicts until its tail had nearly drained. A later tester (a model) saw none for 48 of 70 s.

## Second fix

A rebase tests each write against the difference of the two catalogs, and runs only those that it affects. [replay.md](../docs/internals/replay.md#catalog-changes) has the rules.

| Option | Outcome |
| --- | --- |
| The catalog's keys in each read set | Not built. Every write would gain five accesses, and a recall by value has no key to read |
| A list of the changes that matter | It had [failed before](bug-catalog-change-not-replayed.md) |
| A list of the changes and writes that are exempt | Chosen. An unknown record replays everything. `ArchitectureTest` fails if an execution calls another method of `Catalog` |

The filter needs the write, its rows, and three bits for the rare uses that those do not show (`CatalogUse`). The bits fit in the write's node.

- **Cost.** The test reads every write of the tail once, and for a recall or an index its rows too. The site shows no new verdict meanwhile. View checkpoints have version 6, so the first start after the upgrade executes the tail.
- **Test.** `WarehouseReplayTest` counts the replays for each kind of change, and compares the view with textbook replay under random changes. `CatalogReplayTest.revocationOfAnotherPrincipalReplaysNoWrite` failed before.
  `PartlyContendedDrainTest` checks that verdicts flow. The simulator's view oracle checks the filter among its other faults.

## Third fix

A guard, a change of the site's write rights and `finalize` had counted as changes of every write. So had the revocation of a node, which replaces the acceptance key. `CatalogImpact` now knows them.

- **Test.** `PartlyContendedDrainTest.verdictsFlowAfterANewGuard` was an expected failure. Three new cases of `WarehouseReplayTest` count the replays and compare the view with textbook replay. They failed before.
- **Cost.** The scan of the second fix now also runs for these changes. `ArchitectureTest` fails if an execution gains another use of the feature version or the acceptance key.

## Still open

A change that does affect much of a tail still withholds the verdicts. `FullReplayDelay` postpones its replay while the tail drains faster, and estimates the affected writes from a sample of 128.

No scheduling removes that wait. A verdict's token names its CSN, so the client's next read needs a view at that CSN. That view must run every pending write under the new catalog.
Each affected write must therefore either commit or run again first, and the delay already takes about the faster way. Two designs would avoid it, and neither was built:

| Option | Why not |
| --- | --- |
| Verdicts from the store, ahead of the view | The client's next read would get `session_ahead` for the same time |
| A view that keeps the old predictions of affected writes | It would show writes that its own catalog rejects, such as the claim of a pallet under a new guard |

An independent reader (a model) agrees, for the writes that a change does affect.

Three kinds of change are still treated as affecting more than they may: a change of the subscriptions, a change of the owned partitions, and any change for inline writes and built-in procedures, such as imports.

`PartlyContendedDrainTest.verdictsFlowAfterNewGuardsOfEveryWrite` is expected to fail. Those three kinds have no such test.
