# A catalog command failed during an election, and could call a committing write refused

- **Found by** a run of `apply-topology` under load, which failed with `commit_unreachable`. The second symptom was found by reading.
- **Symptom.** The command failed at once if its member had no leader. After `outcome_unknown` it said that the write "was refused", although the write could still commit.
- **Cause.** `CatalogAdmin` sends a batch. The client retries a request that fails, but leaves each write's own error to its caller, and `CatalogAdmin` took all of those for final.
- **Fix.** It resends the same writes for 20 s after either error. A write that once got `outcome_unknown` and has no verdict is reported as one that may still commit.
- **Cost.** Without a leader, such a command fails 20 s later.
- **Test.** `CatalogAdminTest`, against a scripted node.
