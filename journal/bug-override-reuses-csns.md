# A wrong override of the restart rule reused CSNs

**How it showed.** Two members are down, the other three commit a write without witnesses, and two of those die. The third comes back with an old disk, and the admin runs `override-restart-rule`.
The write is lost, which the command warns of. But its CSN then named another write. The site that had the lost write went on from that CSN with a wrong state, and nothing listed the loss. A member that returned with the lost write in its state served it too.

**Cause.** The group continued in its generation, so no node could tell the two branches apart.

**Fix.** An override starts a generation, and all that follows is the mechanism of a restore: a node beyond the fork point is forked, waits for `confirm-gap` and resubmits.

- Every consensus message carries the latest override, so a leader that needs the overriding member knows of it. It logs a start record before it admits a write. No member serves until it has executed that record.
- The override raises the term by 65,536. An old disk has forgotten terms, and two different entries with one index and term would pass Raft's log matching.
- A member that has executed an entry which the group replaced stops as damaged, and joins as with an empty disk. Rebuilding only its state failed, because its log marks the lost entry as committed.
- A checkpoint can arrive before any request shows that conflict. A full one replaces the state. An incremental one is refused by its sender if the durable position is lost, and by its receiver if the applied one is. No fleet in a test has reached the last check, which needs a download to win that race within a minute of the lost commit. `CommitStateTest` calls it directly.

| Option | Result |
| --- | --- |
| Run a restore in place of the override | A founding needs all five machines and copies the whole state, although the disk is nearly always current |
| Ask the sites, and fence the group if one is ahead | A cut site still diverges when it returns |
| Start a branch at the witnesses too | They would delete the lost entries, which today fence the group and come back with a restore |
| A start record inside the running group's log | Chosen. The history id then differs from the Raft group's id, and `Restores.getHistoryId` relates them |

**What no override can exclude.** The elected log may end with entries that a deposed leader appended and never committed. If the disk is current, the absent members may have executed those entries and given their verdicts, so they must keep their CSNs.
If the disk is old, the lost branch may have given the same CSNs to other writes. The three disks are equal in both cases. So those few CSNs can be reused, and only the digests find a node that stopped among them. The fault bounds say so.

**Test.** `RestartRuleOverrideTest`.
