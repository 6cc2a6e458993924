# Due calls waited for finished calls, and for other sites' costly ones

**Found by** two independent testers (models), of the commit group and of the procedures.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After 1,600,000 calls had run, a due call waited 9 to 13 s at an idle group | Each walk started at the first key, and read the tombstones of 14 days | Each queue has a bound in memory through which every call has run. A change below it, such as a cut site's late write, lowers it (`CallChanges`) |
| 960 costly calls of one site delayed another site's expiry by 47 s | One batch was in flight for the whole fleet | Each site's calls have their own batch and session, which the proposer already isolates by steps. The walk waits for a batch for at most a second, and then passes that site's calls |

A stored bound would have made every scheduling write read one shared record. Batches by procedure would have reordered two overdue calls of one site.

**Cost.** Followers walk too, so that a new leader has its bounds; after a start or a checkpoint a member reads the tombstones once. Calls of different sites that are due together no longer run in the order of their times.
A leader uses one session for each site. A walk still reads the due calls that it passes.

**Why the checks missed it.** No test let the two loads meet a due call, and virtual time does not charge for steps.

**Tests.** `CallSchedulerTest`.
