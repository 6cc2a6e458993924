# One pallet is in two partitions

- **Found by** an independent tester (a model), on release 0.7.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `create_pallet` of an id that exists elsewhere gives two committed holders | It read only its own partition | `pallet_audit` keeps each id's partitions in `_audit`, and rejects or lists a second title |
| A repeated receipt creates a second pallet | A matched receipt left no record | `received_pallet/ID` keeps the last 16 shipment ids |
| A late correction of a receipt gives the title to the hub | The onward shipment kept the mistyped parent | The title follows an onward shipment whose receipt matches no leg |

## Why a duplicate cannot always be rejected

A cut site that owns its partition must answer `create_pallet`, and `OwnedOutcomeStands` makes that answer final. Its state is the same whether or not another site has the id. Two such sites therefore both answer `applied`, and both writes must commit. The commit group is the first to see both, and all that it can do is to list them.

A title passes a partition only through a matching receipt. So if it arrives while that partition has shipped the pallet under a receipt that matches nothing, that receipt was mistyped, or named another pallet. The records cannot tell which, so the write is listed as `receipt_corrected`.

## Options

| Option | Result |
| --- | --- |
| Read the id in every partition | Rejected. It needs no state, but each creation would take a thousand reads in a fleet of 500 sites |
| An index across partitions | Rejected. A range read runs on the commit group's serial thread |
| A registry in a shared partition | Rejected. Every site would hold it, and no creation would have site scope |
| **A rule that only the commit group runs, with a partition of its own** | Chosen. It takes point reads, and the store still knows nothing of freight |

- **Found by `PhysicalGoodsTest`.** At first a repeated receipt was rejected only while the partition lacked the pallet, so it could replace a correction that waited for its title.
- **Limit.** The registry lacks the pallets of an earlier release and of a bulk load until `oxbow admin audit-pallets` has run. A bulk load runs no audit, because it loads partitions in parallel.
- **Cost.** Program format 7. Each pallet takes a record in `_audit`, and one in each partition that has received it. A write that creates or deletes a pallet runs one more program at the commit group; that was not measured. Ids must be unique in the fleet.
- **Tests.** `DuplicatePalletTest`, `HandoverTest`, `UpgradeTest` and [`PhysicalGoodsTest`](physical-goods.md).
