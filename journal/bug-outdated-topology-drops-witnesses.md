# An outdated topology file turned the witnesses off

**Who found it.** Two independent testers (models), one after a lead from a review of the code.

**How it showed.** Witnesses were added, but one member kept its former file. When it won an election, all five members committed without witnesses and without the mark `unprotected`. A restore then lost a committed write, and said "exact".
With the same file, `rotate-ca` passed its check and locked all three witnesses out.

**Cause.** The leader's own file decided whether the group had witnesses, and the followers obeyed it. A restarted member also executed its log's committed entries without the gate if its file had none. The rotation asked the fleet for its voters and site nodes, but not for its witnesses.

**Fix.** The witnesses' names are in the [policy](../docs/internals/witnesses.md#the-policy) in the log, with the revision of the file that gave them. Only a later revision renames them, and removing them takes a suspension. A leader whose file lacks them waits, and hands over to a member that reaches them.
Barring such a member from elections was simpler, but five outdated files would then leave no leader to take the admin's command.
Both rotations now refuse a file that lacks a witness which the leader or any member reports.

**Tests.** In `WitnessGateTest`: `outdatedTopologyLowersNoProtection`, `outdatedTopologyDoesNotBringBackRenamedWitness` and `laterTopologyRemovesWitnessesOnlyInSuspension`. `WitnessDeploymentTest` has the rotation. The simulator gives the leader such a file (`LeaderWitnessFaults`).

**Cost.** Verdicts pause for a few seconds when a member with an outdated file is elected. Until the fleet is finalized, only a flag in each member's metadata protects it: the leader's file still gives the names, and a leader of 0.7.0 keeps the bug.
