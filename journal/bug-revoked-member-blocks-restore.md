# A restored group never started if its backup revoked a member

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A backup was taken while `node:hq-3` was revoked. After a restore from it, the group stayed in the phase `founding`, and `reinstate` got `not_ready`.
- **Cause.** The founding needs all five members. The founder's links apply the restored catalog's revocations, which only a founded group can change.
- **Fix.** `restore` refuses such a topology, and says how to rename the member. The file's revision must rise too, or the machines keep the old name. On real processes, a restore and a recovery then succeeded.
- **Not chosen.** Ignoring revocations during the founding would give the store to a stolen certificate.
- **Left.** A member that still uses a certificate whose id is revoked is not checked, since `restore` reads no certificate. It needs `admin renew-certificates`.
- **Cost.** `restore` loads the catalog once more. It refuses only after it has copied the backup and replayed the archive.
- **Why the checks missed it.** No test revoked a commit node, and the simulator's links check no revocation.
- **Test.** `RevokedMemberRestoreTest`.
