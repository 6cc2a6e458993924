# Taking a permission away

## The problem

Release 0.1.0 judged each write by the catalog at its commit. On a local cluster of that release, a cut site acknowledged a receipt in `region-01`,
was moved to `region-02`, and had the receipt rejected as `forbidden`. Revoking a principal rejected its earlier offline receipt too. Procedure versions
had the opposite fault: a client could pin a superseded one for ever. The simulator missed all three, because it never took a permission away.

## The rule

A change at CSN c rejects a write if its node had applied c, or if its replica set is sealed past c. Other writes run and are listed.
An exhaustive model of two nodes and three writes (7,172 states) refuted the alternatives: the commit order, wall clocks, the uploading node's CSN,
the stamp without a seal, and the seal without a stamp. A second model (three nodes, one lost disk, 7,329 states) refuted one marker round,
and markers from the uplink's node alone.

## Choices in building it

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where markers are counted | In `_system`. One revocation would cause 1,800 catalog changes at 300 sites, each sent to every site, and each would discard the commit group's speculative executions. Followers also install uploads' effects without updating their catalog | One record in the set's own partition. A write reads it only if a change concerns that write |
| How a marker proves that it follows the first round | By comparing CSNs, as the model does. A procedure does not know its own CSN, which is what lets executions be reused | The marker names the round that its node has seen committed, which says the same |
| What a marker is | A new kind of entry, which the tentative log, the view and the block decoder would each have to know | An ordinary write of a procedure that the validator refuses to clients |
| How to tell that a write used a removed right | A check in every partition access | Run with the current rights, and only after `forbidden` with the former ones. Other writes pay nothing for it |

The first version applied the stamp at headquarters too. That let a revoked admin write through a lagging member, and protected nothing, since a commit node
acknowledges no write before its verdict. A revocation now applies there at once. The closing of a version does not, or a call that raced with a registration would be rejected.

It also counted a site as sealed past its own registration, to spare new sites their markers. That is wrong for a site which a restore lost and an admin registered again.

Only a marker ends a round. So removing the one dead node that blocked a round left it open for ever, until nodes repeated their marker in that state.

## Logs of 0.1.0

Members restart from different flushed positions, so a replayed command must write the same bytes, not only give the same verdict. Catalog writes of format
version 1 therefore store the old records. A revocation without `cutoff_csn` rejects every pending write, as it did. A version that 0.1.0 superseded counts as closed
at its successor's CSN, but its late writes are not listed, since the replay would then add exceptions.

## Checks

`PermissionChanges` moves sites, closes versions and revokes principals in every simulated run. Seeds 1 to 40 passed. Two planted bugs fail `AcknowledgedWriteSurvives`:
`judge-rights-at-commit`, the fault of 0.1.0, at seed 9, and `seal-with-one-marker` at seed 6.

## Limits

A node whose disk is rolled back to before a change, and which reaches no peer, can acknowledge a write after the seal. That write is rejected and listed.
A thief's writes at a cut site run unless the admin passes `--since` or `--all-pending-writes`: no rule can order them against the revocation without trusting a clock.
