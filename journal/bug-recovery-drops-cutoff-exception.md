# A recovery dropped the exception of a write that had run after a revocation

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A cut site's write committed after its principal's revocation, and was listed as `credential_revoked`. The admin then repeated the revocation, or ended it. After a restore the write committed again, and no list had it.
- **Cause.** A recovery derived such causes from the catalog at the write's old position. The catalog has only the last change of a record, which followed the write.
- **Fix.** The node reports the exception's causes `credential_revoked`, `version_closed` and `right_removed`. The recovery adds those that the write's new execution lacks, unless that is a rejection.
- **Cost.** A reported write has a new field, and logged steps without it run as before. An added cause names the CSNs of the lost history.
- **Why the checks missed it.** The tests changed each record once after the backup.
- **Test.** `CutoffExceptionRecoveryTest`.
