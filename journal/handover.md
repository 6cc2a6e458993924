# Handing a pallet from one site to another

## The problem

With `move_pallet` alone, a pallet that a cut site had shipped was rejected with `wrong_location` when the next site scanned it in. Creating it there left it committed in
two partitions, each with its own holder.

## The rule

A receipt is provisional until a shipment brings the title. An onward shipment names its parent, and after each write the title moves along every matched shipment.
An exhaustive model (three sites, four shipments, 808,990 states) refuted six simpler rules. Two look reasonable: without parents, shipping a provisional pallet onward
gives two holders, and forbidding that shipment strands the title. `HandoverTest` has both cases, and runs all 560 commit orders of a route that visits two sites twice.

## Choices in building it

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who writes the destination's record when the shipment commits last | The shipment. Every site would need the right to write every other site's partition, which rules out owners | Nobody. The title waits in a transit partition, and the destination's next claim, shipment or receipt takes it |
| Where a provisional pallet is stored | Under a key of its own. It could not be moved, and a scan or an index of pallets would miss it | Under `pallet/`, with one more field. A move within a partition does not look at that field |
| Whether the result says "provisional" | It would. But a cut site nearly always predicts `true`, the verdict often says `false`, and each difference is an exception for a supervisor | The result is `{pallet_id}`, and the record tells |
| A receipt with a mistyped shipment id | The model keeps every receipt, so the list of unmatched ones would only grow | The next receipt of that pallet in that partition replaces it |
| Cancelling a shipment | A procedure of its own, which would have to write the source's partition | `redirect_shipment`, which also covers a delivery to the wrong site |

The `exists` option of a partition parameter checked nothing at a site, because the write right implied it. `to_partition` of a shipment needs no right, so a mistyped
destination was accepted. The accepting node now checks the catalog.

## Checks

The checker has its own model of the three procedures, and counts titles across pallet records, shipments and `title/` records: each created pallet must have exactly one.
A fifth of the simulated scanners' contended writes hand two pallets between the sites. The simulator does not call `redirect_shipment`.

## Limits

A mistaken receipt of a pallet that never arrives stays listed until an admin deletes it with `put_records`.
