# A dry run of several plans listed false conflicts

An independent tester (a model) reverted 600 creations and 600 moves with plans of 1 MiB. `--dry-run` listed hundreds of conflicts, and the real run had none.

A plan is predicted on the committed state. A real run commits each plan before it builds the next, and a dry run does not, so its older plans met the records that the newer ones would have restored.

A dry run now ends after its first plan, and says which writes it has not listed. Carrying the predicted records from plan to plan was the other option. They grow without a bound, which is what plans exist to prevent, so it would need this stop too.

`RevertCommandTest.revertsEverythingAfterACsnFromABackupInSeveralPlans` checks it.
