# `retire-site` refused a drained site just after a revocation

- **Found by** `RetireSiteTest`, in two full test runs.
- **Symptom.** Directly after `admin revoke`, the command failed with "holds 1 tentative writes", although no scanner was writing. It changed nothing.
- **Cause.** The command waited for a status without tentative writes, and then judged a second status. A marker of the revocation's seal could arrive between the two. This is from reading the code.
- **A wrong guess.** The first failure was put down to the test's own pending write. The test was made to wait for that write, and failed again in the same way. That change is undone.
- **Fix.** The command judges the status that ended its wait. Any write after that status is still covered by the command's own seal.
- **Cost.** None.
- **Why the checks missed it.** The interval is that of one request.
- **Test.** `RetireSiteTest.markerAfterTheDrainDoesNotBlockTheRetirement`, in which a stub gives the node's statuses. `removedNodeOfAPeerSiteBlocksTheRetirementBeforeAnyChange` showed it only in some runs.
