# Four steps after a gap went wrong

An independent tester (a model) followed the runbook on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--accept-gap` overwrote witnesses that had only been down, and so lost headquarters' writes for good | The member founded the witnesses at its first start, without looking at their logs again | It stops if their log continues its state | `ExactRestoreTest.acceptedGapDoesNotOverwriteWitnessesThatWereOnlyDown` |
| A revocation that was repeated without `--all-pending-writes` counted as repeated, so the pending writes could commit | Every revocation had the same digest | The digest is the accept time from which it rejects writes, and the repetition must not be later | `UnwitnessedCommitTest` |
| A lost `upgrade finalize` was not listed | Its record had no digest | It is listed as `repeat_afterwards`, since it needs every node | `LostCatalogChangesTest` |
| A lost retirement could only be repeated with `--discard-tentative-writes` | The nodes still count as retired, so they never become ready | `retire-site` needs no seal from retired nodes that have resubmitted | `LostRetirementTest` |
