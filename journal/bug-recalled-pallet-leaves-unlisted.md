# A recalled pallet leaves, and no exception lists it

- **Found by** an independent tester (a model), on release 0.7.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a mistyped receipt, a site ships a recalled pallet onward | The provisional record has no lot, and no guard read the title in `handover/` | `handover_guard` tests the titles on the other legs |
| The same while the source is cut | The title is in a partition that the site cannot read | `handover_audit` finds the title at the commit group, and lists the shipment. It lists it again when the title passes, which covers a pallet whose creation had not committed |
| A cut site's `set_attributes` drops the lot, and ends the recall | The waiver for late writes also waived the rule against leaving a recall | The engine adds the recall's id to the record's `retained_restrictions`, for every procedure and import |
| A second `place_quarantine` is `applied` and lost | It stored nothing, so a late lifting saw no change | It is stored in `additions` |
| A lot that is stored as a number is not recalled | Values are compared exactly | `recall place` names similar and unindexed pallets |

- **Not chosen: a `quarantine` field for a relabelled pallet.** It would outlast the recall, and a lifting before the write's commit would change a prediction of site scope. The id is added even if the recall has been lifted, for the same reason.
- **Not chosen: rejecting every onward shipment without a title while a recall by value is in force.** One recall would stop the cross-docking of all other lots.
- **Limit.** If the source has neither created nor shipped the pallet in the committed state, nobody can know its lot. The entry is then the source's write, and its cause names the onward shipment.
- **Cost.** Write format 6 and program format 7. Each step of a handover runs one more guard, and audits at the commit group. `recall place` by value reads every pallet, after the recall is in force. None of this was measured.
- **Tests.** `QuarantineTest`, `RecallCommandTest` and `PhysicalGoodsTest`.
