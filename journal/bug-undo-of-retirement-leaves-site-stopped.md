# An undo of a retirement left the site's nodes retired

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `restore --undo` of a `retire-site` and `recover` both succeeded. The catalog had the site again, but its nodes stayed retired.
- **Cause.** A node records its retirement on its disk for good, and the undo accepted any committed write.
- **Fix.** The restore refuses that CSN. Reviving the nodes would bring back the tentative writes that the retirement discarded.
- **Cost.** A range of CSNs must leave a retirement out. A restore whose fork point precedes one still needs it repeated, as the runbook's step 4 says.
- **Why the checks missed it.** No test undid a retirement.
- **Test.** `UndoOfRetirementTest`.
