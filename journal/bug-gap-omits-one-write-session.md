# A gap did not list a lost write without a session

**How it showed.** A write without a session commits after the backup, and its verdict expires. Its site's nodes then get new disks, or drop the write. After a restore with a gap the write had no effect, and `gap-report` did not list it.
The last write of an ordinary session is listed as `unknown` in that case.

**Cause.** Such a session leaves two bits in a page, where an ordinary one leaves an empty run. `ResubmissionScan` read only the runs.

**Fix.** It also reads each page whose version is lost, and sends its sessions as expired. The group lists those that it has not decided.
The first attempt stopped site nodes in a second gap, because the key of a set's open stamps was the pages' prefix, `w`. That key is now `z`.

**Test.** `OneWriteSessionGapTest`. `ExpiredCommitRecoveryTest` found the shared prefix.
