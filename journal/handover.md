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
A fifth of the simulated scanners' contended writes hand two pallets between the sites. The supervisor at headquarters redirects some of their shipments.

## Provisional pallets and `reserve_oldest_pallet`

A pallet that was received before its departure has no SKU until its record is confirmed, so the index of pallets did not list it, even after its title had arrived.

| Option | Outcome |
| --- | --- |
| The shipment confirms the record | Impossible without a right to the destination's partition |
| The receipt schedules calls that poll for the title | Not built. The pallet is missed until the next poll, and a mistaken receipt polls for ever |
| Each reservation reads the titles of all provisional pallets | Not built. A long outage at the sending site leaves hundreds, and a write reads at most 1,024 records |
| An index of the titles, by destination and SKU | Chosen. A partition that never had a provisional pallet pays one read of an absent key |

The transit partition is read only while a provisional pallet of it exists. Reading it always would have given every reservation fleet scope.

`set_attributes` on a provisional pallet was lost when the title replaced the record. It now confirms the pallet or is rejected, like a claim.

## Limits

A mistaken receipt of a pallet that never arrives stays listed until an admin deletes it with `put_records`.
