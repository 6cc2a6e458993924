# Owners and the scope of a prediction

## The problem

A reservation that could not lose and one that later lost got identical replies. Nothing kept headquarters out of a site's own partition either: one unit reserved there
overturned a cut site's reservation of 510.

## Ownership

| Question | Rejected | Chosen |
| --- | --- | --- |
| How other sites are kept out | A second check in every access, with a cutoff rule of its own for a change of owner | The topology is rejected if another replica set has the write right. A change of owner then removes a right, for which the stamp and the seal exist |
| How an admin overrides | A flag of the write, which the encoding, the parser, both clients and the CLI would each have to carry | A built-in procedure that runs another one. Every client can already send it, and the write log shows it by name |

## Scope

Looking at what a write read is not enough. An order over a shared and an owned line can be predicted to fail at the first, never touch the second, and then commit and take the
owned stock. So a pending write of fleet scope taints what it *could* write.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a write could write | Its partitions. One received pallet would give every later write of the outage fleet scope | Constant propagation over the compiled program (`Footprint`): an exact key where it is a constant and an argument, and otherwise the constant prefix |
| What a write depends on | The same analysis. `claim_pallet` reads a transit partition only for a provisional pallet, and would always have had fleet scope | The records that this execution used |
| Where taints are kept | A table beside the view, which every rebase, insertion and checkpoint would have to maintain | Virtual records. Replay tracks them like any key, and the view oracle checks them |

Reads for an observation do not count. Only a write's first execution makes them, so the first execution and a replay would have disagreed about the scope. A binding conflict taints
nothing for the same reason. A change of owners or procedures replays the whole tail, in a fleet that has owners.

A replica set without owned partitions runs none of this: it pays one test of an empty set for each write.

## Checks

`OwnedWriter` runs in four of five seeds, and assigns the owners while writes are pending. The history checker for real processes does not check this promise, since its histories do not say
which node ordered a site's concurrent writes.

The planted bugs `fleet-scope-write-taints-nothing` and `headquarters-ignores-owners` both fail at seed 1. The first `Footprint` had no limit on its strings, and an existing test's
procedure, which doubles a constant in each variable, exhausted the heap when it was linked.

The first version marked the writes of fleet scope, and took a required write without that mark for safe. A seed with a short retention broke the promise: the required write had been
rejected, its verdict had expired at the site, and only the commit group still knew. The mark is now on writes of site scope, so a missing one widens the scope.

## Limits

The analysis does not follow list elements or stored records. A pending `reserve_order` or `release_stock` of fleet scope therefore taints all owned stock, even if it names no owned partition.
