# Revert

## Problem

`restore --undo` stopped the fleet, forked the history, and ran every later write again. Four of the recovery's bugs were its own: skipped expiries, rejected index readers, an undo that could not be repeated,
and renumbered procedure versions. Each came from running later writes again under other conditions. A compensating write runs nothing again, so that kind of bug cannot occur.

## Decisions

**A member plans, not the command.** The first plan was to replay in the command's process, from a backup and the witnesses' log. That needs a commit node's key and its backup mount on the admin's machine, and fails
in a fleet without witnesses. A member has the backup directory and a write log with whole commands. The same code then serves the command, the simulator and `torture`. The cost is one thread and 128 MiB of cache on a follower.

**A marker, not a derived write id.** With an id derived from the original's, a conflict would use the id up, although the admin may remove its cause. Ids also belong to a principal, so a second admin
would revert the write again. The commit group instead keeps a record for each reverted CSN.

**Inverses belong to records.** An inverse for each procedure would have needed seven for stock alone, and none would cover imports or superseded versions. It also lacks the deleted record for a release or a pick.
One three-way function of (before, after, current) covers them all, so the freight pack has one for stock and one for docks. An inverse names what it reverts, as a rule does. No existing procedure gets a new version for it,
and it can be registered after the mistake. Inverses of whole calls remain for scheduled calls and for refusals.

**A restored holding keeps its id.** At first the rules gave it a new `holding_id`, as they do in any import. That rejected the holder's pending picks ([bug-revert-races-with-sites.md](bug-revert-races-with-sites.md)).

**Aliases, not ignored fields.** A pack's rule may still change a restored record, and the revert of the write before it then sees another record than its after-image. Ignoring generated fields fixes that, and is wrong:
a reservation that was released and made again with equal arguments would be taken in place of the first. So a revert that restores value B, which the rules turn into B', stores that B' stands for B. Comparisons are otherwise exact.
`RevertTest.equalReservationOfALaterWriteIsNotTaken` has the case.

**A mark precedes the seal.** A seal alone leaves a window: a site can finish its markers, lose its link, and pick. As in an expiry, the reservation is marked first, and a site that has seen the mark refuses the pick.
Reusing `expiring` was rejected, because canceling a revert could then remove a real expiry's mark.

**The run drives the phases, not scheduled calls.** A scheduled call would finish without the admin. But reverts depend on one another's order across replica sets, and their queues have none.
The run announces all reverts at once, so thousands need one seal. The price is that a waiting revert needs a second run.

**Bookings and claims need no mark.** A pick consumes goods, so a reservation's site must refuse it once its seal has passed. A cancellation, rescheduling or release can be rejected like any write that loses to headquarters.
`RevertTest.writeAfterTheSealIsRejectedAndChangesNoLaterHolding` checks that it is, also if the id or the pallet is held again. A change before the seal makes the revert a conflict.

## Limits

- The replay is sequential, and a plan that exceeds its memory replays once for each part.

## The undo's scenarios

| Scenario | Now |
| --- | --- |
| Reservations and picks after an expiry, and readers of a later index, were rejected | No later write runs again. `RevertCommandTest.keepsLaterWritesThatFollowAnExpiryOrReadANewIndex` |
| An interrupted undo could not be repeated | The simulator and `torture` kill members during runs, and repeat them (`RevertCase`) |
| Undoing a registration renumbered later versions | Refused: `RevertCommandTest.refusesACatalogChangeAndKeepsTheWritesAroundIt` |
| A retried copy of an undone write took effect | `RevertCommandTest.showsItsPlanRevertsOnceAndKeepsTheIdUsed` |
