# The systemd unit kept nodes from writing the archive

- **Found by** an independent tester (a model) of the restore runbook, from reading.
- **Symptom.** Under the shipped unit, the manual's archive directory and its example backup directories are read-only. The archive would stay empty, with only `OxbowArchiveLagging` to show it.
- **Cause.** `ProtectSystem=strict` mounts everything but `/var/lib/oxbow` read-only.
- **Fix.** The unit has `ProtectSystem=full`, which protects `/usr`, `/boot` and `/etc`. It cannot name the operator's directories in `ReadWritePaths`.
- **Cost.** Elsewhere, only file permissions keep the user `oxbow` from writing.
- **Why the checks missed it.** No test runs under systemd, and this fix has not been run under it either.
- **Test.** `ServiceUnitTest` checks the setting.
