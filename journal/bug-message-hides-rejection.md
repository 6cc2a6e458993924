# A holder_site that is not text turned a rejection into evaluation_error

- **Found by** an independent tester (a model) of the fix in [bug-numeric-holder-site.md](bug-numeric-holder-site.md).
- **Symptom.** For a holding that an earlier release had imported with `"holder_site": 1.5`, a site got `evaluation_error` instead of `not_holder`. So it did instead of `already_exists`, `pallet_held` and `dock_unavailable`, there also for an integer.
- **Cause.** The messages name the site. A placeholder failed on a decimal, a list or an object, and three messages appended the value to a string.
- **Fix.** A placeholder shows such a value as its type, such as `<decimal>`, and those messages use one. The reason's details have the value.
- **Cost.** Program format 4. A stored procedure keeps its compiled placeholders until its definition changes, so `check_holder` has a `dyn()` that changes nothing else.
- **Why the checks missed it.** They changed such holdings only at headquarters.
- **Test.** `ImportedHoldingTest.storedHoldingWhoseHolderSiteIsNoTextCanBeChanged`.
