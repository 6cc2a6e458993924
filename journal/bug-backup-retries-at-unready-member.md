# `admin backup` at a replaced member did not end

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A backup at a commit node that had been replaced, and still ran, printed nothing and did not fail.
- **Cause.** The command checked only that the node answers. The client then repeated the backup's `not_ready` for the copy's timeout of 24 hours.
- **Fix.** The command first made a `latest` read at that node within `--timeout`. A [later fix](bug-admin-command-retries-for-a-day.md) replaced that read.
- **Cost.** One read, and the gap between the two requests.
- **Why the checks missed it.** Every test took its backup at a ready member.
- **Test.** `BackupCommandsTest`.
