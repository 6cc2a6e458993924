# One shipment id on two legs worked in only some commit orders

**Found by** an independent tester (a model) of the freight rules.

**How it showed.** A pallet went from one site through a second to a third under one shipment id. While the first site was cut, its departure was later rejected with `already_exists`, so the pallet stayed claimable where it no longer was.

**Cause.** A shipment was identified by its id alone, and the onward one was still unmatched.

**Fix.** It is identified by its source and its id. `redirect_shipment` takes `from_partition` where the id is ambiguous.

**Cost.** None.

**Why the checks missed it.** The model and the workloads use one id for each leg.

**Tests.** `HandoverTest.oneShipmentIdServesTwoLegsInAnyOrder` and `redirectionOfAnIdWithTwoLegsNeedsItsSource`.
