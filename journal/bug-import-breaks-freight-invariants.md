# Imports and inline writes broke the freight invariants

**Found by** an independent tester (a model) of the freight rules. The property test found no further case, but writing its invariants did: the last three rows below.

## How it showed, and the causes

| Import | Effect | Cause |
| --- | --- | --- |
| A dock's earlier day, after a reschedule | Two sites committed one slot | `dock_rule` compared booking ids, not intervals |
| A location over a provisional pallet | Two sites claimed one pallet | The record lost `provisional_receipt` and so counted as titled, while its title waited for another receipt |
| Negative stock | It was stored | `stock_rule` checked nothing |
| The deletion of a booking | Its slot stayed blocked for good | `booking_rule` skipped deletions |
| A day with other fields | The next booking dropped them | `take_slot` and `free_slot` replaced the record |
| A claim with another holder | Any site could release it | The rule removed `holder_site` |
| Any of these as an inline write | The same, also where a rule existed | Inline writes ran no rules |
| An earlier `handover/` or `title/` record | A second title | No rule |
| A reservation with a negative quantity | Its release made stock negative | No check |
| An earlier `config/transit_partitions` | `reserve_oldest_pallet` missed provisional pallets | No rule |

## The fix

Each rule was written for the mistake that its author had thought of. Now each prefix of the pack has a rule that keeps its invariant, and inline writes of format 3 run the rules as imports do.
A rule's evaluation error names its record. That, and the higher limit on a rule's scheduled calls, depend on the rule's program format, so logged writes keep their verdicts.

Changing the procedures supersedes those of 0.2.0. The rules took every superseded call for one of 0.1.0, and would have rejected a cut site's pending pick of a reservation made at headquarters.
They now get `observes`, and leave the holder checks to a version that makes them itself.

## Cost

- Pallets in transit cannot be copied to another fleet by import.
- An inline write that changes stock is a count. Inline writes read whole records where any rule is registered.

## Why the checks missed it

No simulated or tortured workload imports freight records, and `ImportRuleTest` had one example for each rule.

## Tests

`ImportInvariantTest` mixes calls with outdated, edited and deleted records, as `put_records` and inline, and checks the invariants after each write. `ImportRuleTest` has the single cases, and
`UpgradeTest.pendingCallsOfRelease020KeepTheirRules` the upgrade.
