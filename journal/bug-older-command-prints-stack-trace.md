# An older `oxbow` command printed a stack trace at a finalized fleet

- **Found by** an independent tester (a model) of the operator's tools. Another one reproduced it on real processes.
- **Symptom.** After `finalize`, `import`, `procedure` and the admin commands of 0.7.0 that read the catalog exit with 1. They print "the fleet has feature version 3, but release 0.7.0 supports at most 2; install the newer release", and a stack trace. Writes, exports, the log, exceptions and backups work.
- **Cause.** The refusal is deliberate: those commands link procedures and check rules with their own engine, and would misread the catalog. The command treated its exception as a defect, and the upgrade steps did not name the other machines that run `oxbow`.
- **Fix.** This release's command prints one line at a later fleet, and the upgrade steps say to install the command first. A script runs with the new command.
- **Limits.** The command of 0.7.0 cannot be changed. It would continue only if nodes hid the feature version from it.
- **Cost.** None.
- **Test.** `CatalogAdminTest.catalogOfANewerReleaseIsAnErrorForTheOperator`.
