# `index drop` ignored a procedure that computes the name

- **Found by** a review (by a model) of the recorded limits.
- **Symptom.** The drop succeeded, and a cut site's acknowledged calls were rejected with `unknown_index`.
- **Cause.** `CatalogReferences` knew only the constant names of a program.
- **Fix.** A computed name counts as a use of every index that starts with its constant prefix, which may be empty.
- **Cost.** Write format 6. Such a procedure also blocks the drop of an index that it never names, unless the drop is forced.
- **Test.** `RangeReadLimitsTest.indexWhoseNameAProcedureComputesIsNotDropped`.
