# One catalog change stopped a draining site's verdicts, and delayed a revocation

An independent tester (a model) revoked a token while a site with 390,000 pending writes was cut. After the link returned, the group had committed them all in 13 s, but no node of the site showed a verdict for 43 s.
The revoked token was served for as long. It probably also explains a `torture` run in which a site's CSN stood still for minutes, which was not repeated.

## Cause

Any change of the catalog [replays the whole tail](bug-catalog-change-not-replayed.md). The first frames after a heal have such a change whenever the fleet changed during the cut.
That rebase ran writes whose verdicts were already in the commit log, could not be abandoned, and published nothing meanwhile. Authentication read the published catalog.

## Fix

- Requests and links are checked against the newest stored catalog.
- `FullReplayDelay` postpones a full replay while the tail shrinks faster than a replay would run it. It measures the net change, so new writes cannot postpone it for ever.

| Variant | The site is current after | Replays | Revoked token served |
| --- | --- | --- | --- |
| Before | 43 s | 390,063 | 44 s |
| A window of 2 s | 42 s | 377,341 | 0 s |
| A window of a quarter of the expected replay | 12 s and 11 s | 10,198 and 7,669 | 0 s |
| No catalog change | 7 s | 58 | |

The machine was busy with other jobs. The short window ended while the upload was still starting.

## What remains

- The site shows no verdict until its tail has nearly drained, and the rebase then reads the tail's keys from the store.
- A tail that drains at under 10,000 writes/s, as each does in a fleet-wide storm, is still replayed once. Most catalog changes concern other sites, so a read set for the catalog would avoid that.
  It needs a place in the view's checkpoint, and must cost a write almost nothing.
- Abandoning the rebase would need no estimate of its rate, but a pass changes the view's pages in place.

`PartlyContendedDrainTest` checks the fast drain, the slow one and the revocation.

`CatalogReplayTest.revocationOfAnotherPrincipalReplaysNoWrite` is expected to fail until the catalog has a read set. A later tester (a model) saw a draining site show no verdict for 48 of 70 s.
