# `admin recover` failed on a blocker that was about to end

- **Found by** an independent tester (a model) of restores.
- **Symptom.** A blocker asked for a missing node to be started. The operator replaced it and repeated `recover`, which exited with 1 at once. The recovery ended by itself 10 s later.
- **Cause.** The command failed at its first sight of a blocker, and so did not give the node its `--wait-seconds`.
- **Fix.** While a node is missing and that time has not passed, it prints the blockers as progress.
- **Cost.** With a node missing, a blocker that needs the operator ends the command up to `--wait-seconds` later.
- **Why the checks missed it.** The tests of blockers read the status, and did not run the command.
- **Test.** `RecoveryCommandsTest`.
