# `index drop` ignores a procedure that computes the name

This bug is open. No fix has been tried.

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** The drop succeeds, and a cut site's acknowledged calls are rejected with `unknown_index`.
- **Cause.** `CatalogReferences` knows only the constant names of a program.
- **The fix that it needs.** A program with a computed name would count as a user of every index, from a new write format on.
- **Test.** `RangeReadLimitsTest.indexWhoseNameAProcedureComputesIsNotDropped` is an expected failure.
