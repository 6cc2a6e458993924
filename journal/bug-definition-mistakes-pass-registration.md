# Mistakes in a definition showed only when calls failed

- **Found by** a pilot (by a model) of release 0.6.0.
- **Symptom.** `index drop` removed an index that a procedure used, and a cut site's acknowledged write was rejected. Registration accepted unknown indexes and scheduled procedures. `let remaining = remaining - taken` in a loop
  had no effect. No command stopped a faulty latest version. `map has no key 'lot_id'` named neither the expression nor the record.
- **Cause.** The catalog knew nothing of what a program names, and a program nothing of its source.
- **Fix.** `CatalogReferences` checks both directions in the commit order. A closed version keeps its index until every replica set is sealed past the closing, since its calls can be pending until then.
  `RebindingCheck` refuses the `let`. A program lists each statement's path, and `ErrorLocator` finds the record after a failure, so a successful call pays for neither.
- **Wrong guess.** I first refused every `let` in a loop that is computed from the outer variable of its name. The freight pack's own `release_stock` has a correct one, so users' procedures will too.
  It is now refused only if it adds to the variable, or if something else reads that in or after the loop.
- **Limit.** An index whose name is computed is not checked.
- **Tests.** `DefinitionMistakeTest`, `CutoffRuleTest.latestVersionCanBeClosedAndStaysClosedUnderItsSuccessor`.
