# Procedure tests and dry runs

## Problem

A procedure could be tried only by registering it in a cluster and writing real records.

## Decisions

- `procedure test` runs the production validator and the commit group's executor over a sorted map. A second interpreter could disagree with the first, and a local cluster takes 7-9 s to start,
  against 1 s for the example's tests. The price is that a test has one order of calls, and cannot give a call an observation from an older state.
- Sites and indexes are declared by ordinary admin calls in `setup`, so the file format does not have to follow the catalog. Records are loaded through `override_owner`, because
  headquarters may not otherwise import into an owned partition.
- A dry run has its own route, and is not a flag of a write. It is a read: it may be hedged and repeated, takes no sequence, and is paced like a scan, since a procedure can be costly.
  At a site it is the prediction without the append. It refuses `requires`, which a commit node evaluates outside the executor, rather than ignore it at one kind of node.

## Found by the tutorial

A pallet that was received before its departure committed has no SKU. `reserve_oldest_pallet` does not find it even after its title has arrived, until the receipt is repeated.
The tutorial and freight.md now say so.
