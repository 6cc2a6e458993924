# A revert missed two writes that restored a value while it committed

- **Found by** the developer (a model) of the [history check](bug-revert-ignores-later-writes.md).
- **Symptom.** A pallet left its location and returned while the revert of an earlier move was being committed. The revert succeeded, and put the pallet at its old location.
- **Cause.** The member searched the record's history before it submitted the reverts, and the commit group compared only values.
- **Fix.** Each phase carries `checked_csn`, the end of that search. The revert conflicts if a record to restore has a later version. Reverts and their marks change versions too, so each phase stores the version that it replaces (`RevertVersions`).
  Only a final pass reads versions, as with range reads. Hints and provisional passes still compare values.
- **Cost.** Reverts run on the executor loop, and leave one more small record in `_reverts` for each record that they change. Other writes pay nothing. The check starts when the upgrade is finalized.
- **Limit.** An absent record has no version. So the revert of a deletion ignores a later creation that was deleted again, as its plan does.
- **Tests.** `OwnedPartitionTest.revertConflictsWithMovesThatCommitAfterItsHistoryCheck` and `revertsOfOneRecordDoNotConflictWithEachOtherOrWithTheirMarks`.
