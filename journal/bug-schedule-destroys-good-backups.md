# The schedule pruned good backups, and the witnesses dropped their log

- **Found by** three independent testers and a reviewer (models).
- **Symptom.** A paused leader published an empty directory and pruned a good backup for it. A copy named `csn-...Z-year-end` was pruned. With an empty mount point, the witnesses truncated behind a backup on the leader's own disk. By reading: one failed read of a descriptor let them truncate too far, and one witness with a full disk caused a backup every 30 s, which erased the history.
- **Cause.** Any directory with a matching prefix and a descriptor counted as a backup, and any directory as the fleet's. A read error counted as damage. Every nearly full witness asked for a backup, whether or not that could help.
- **Fix.** A backup counts only under the name that its descriptor gives, and with every file of its manifest. The leader checks that again before it publishes, and renames a leftover before it deletes it. The witnesses remember that the fleet has had a backup, and the leader then refuses a directory without one. Without witnesses, the witness policy in the Raft log remembers it, and a restored group assumes it. Each member remembers the same of the archive. A read error on shared storage fails the step. Renames of bulk loads, exports and keys, and new outbox directories, are now synced too; no test cuts the power there. A lack of space causes a backup only if fewer than two witnesses have room, and only until the oldest backup is at the witness's end.
- **Cost.** One optional field in `witness.proto`, and one in `consensus.proto`. A move to an empty directory needs the file `accept-empty-directory`. A fleet's first backup waits until two witnesses answer. One small witness may stay full until the regular pruning. The leader lists each backup's files once a second.
- **Test.** `BackupScheduleTest`, `BackupsTest` and `ArchiveTest`.

## Options

A marker in the directory cannot tell a first use from a missing mount. A file at each member misses the member that never had the mount. A catalog record would wait for the upgrade's finalization. The witnesses are the ones that truncate, and they survive a restore. The policy covers the fleets that have none.

## Limits

- A fleet without witnesses remembers its backups across elections only once its upgrade is finalized, since release 0.7.0 cannot read the policy.
- A mount point that hides earlier backups of the same fleet passes for the directory.
- A member with a new disk takes an empty mount point for the archive.
- The verification may read the new backup from the page cache.
