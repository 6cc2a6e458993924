# HTTP budgets

## Problem

Each of a node's HTTP limits was one counter, taken first come, first served, and responses had none. `HttpBudgetBenchmark` shows the effect on release 0.1.0: 1,300 unread
pages of 4 MB ended a site node and a commit node, and 10,000 idle connections without a token made `/health/ready` answer 429. The tests missed it because each
checked that a limit refuses, and none asked whom it refuses.

## Sharing

The alternatives were judged by reasoning, and only the last was built.

| Option | Fault |
| --- | --- |
| A fixed quota for each principal | A site may give all its scanners one token, or each its own. No one number suits both |
| A dynamic threshold alone: hold at most three times what is free | Greedy principals that come in turn leave a quarter, a sixteenth, and so on. Two leave no room for a 4 MiB body |
| Revoking from the largest holder alone | A request that is inside the service cannot be revoked |
| Both | One principal gets only three quarters of a limit |

`FairBudget` is the last option, and serves connections, requests, bodies, responses and token verifications. A transfer that has stalled for 2 s also gives way to its own
principal, so that one stuck scanner does not exclude others with the same token.

A connection has no principal until its first request. So every connection is accepted, and when the node is full the oldest one without a token is closed, at the address that has most.

A response's size is known only once it is built. A page therefore reserves 4 MiB first, which makes a refusal cheap. A long poll cannot do that, or 48 idle consumers would
use a principal's share; a commit node instead bounds how many change pages it decodes at once. The response to a write is never turned into a 429, which would deny its effect.

## What went wrong

Bounding memory was not enough. With only the budget, 300 unread scans held 246 MiB, but another client waited 25 s. The budget took over 2 s to fill, so the oldest page
had always stalled, and the main loop built all 300 in a row. With `PageScheduler`, the wait behind 1,300 was 0.4 s. A commit node had the same fault with change pages (9 s).
Letting principals take turns for its reader threads did not help: the next run gave 39 s, because the time went into encoding on the main loop. Large pages are now encoded through the scheduler too.

## Result

Each cell is one run of `HttpBudgetBenchmark`, on 32 cores with a load average of 30 to 56.

| One client holds | Another got, in 0.1.0 | Now | Node's resident memory now, before and under the load |
| --- | --- | --- | --- |
| 8 unfinished bodies without a token | 429 | 200 in 0.33 s | 152 MiB, 154 MiB |
| 10,000 idle connections | 429 | 200 in 0.06 s | 149 MiB, 160 MiB |
| 1,300 unread scan pages, at a site node | The node exited | 200 in 0.49 s | 169 MiB, 536 MiB |
| 1,300 unread change pages, at a commit node | The node exited | 200 in 0.72 s | 623 MiB, 2,457 MiB |

The last row's requests are long polls, whose pages are decoded before they are refused. Its growth is probably that garbage; the live heap was not measured.

## Slow uplinks

A `latest` scan of 4 MB at 5 Mbit/s failed after exactly 3 s. Smaller pages for such scans would have hidden that, but only moved the failure to a slower link. A query now waits while
its link delivers anything but heartbeats. That removed an accidental bound, since the timeout used to close the link with its queued replies, so a member now refuses large
replies beyond 16 MiB unsent. The clients had to change too: they would have hedged the silent scan to all three nodes, and then timed out.

The first guess for the site that was "lost" at 200 kbit/s was the link's silence timer. On a real cluster the backlog drained steadily, so that was wrong. The leader derived `connected`
from the age of the site's last report, and reports queue behind blocks. It now uses the same progress as queries.
