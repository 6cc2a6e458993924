# The fleet's change feed went on after a site's partitions had changed

- **Found by** an independent reader (a model). The manual had it as a caveat.
- **Symptom.** A program at a site followed `/v1/changes?partition=*`. After the site had gained a partition, the program's copy had only that partition's later changes. After the site had lost one, the copy kept its old records. No reply said so.
- **Cause.** Each page was filtered by the current rights, whatever the rights were at the cursor.
- **Fix.** A member answers `expired` if the site's catalog record is newer than the cursor, so the program reads all records again. It checks after the scan, so a change during a long poll counts too. Tokens of headquarters are not affected.
- **Cost.** The catalog does not store when a write right was added. So any change of the site's own record expires its cursors, such as a new node. A reader that starts at CSN 0 gets `expired` if a page ends before that change.
- **Test.** `FleetReadTest.siteCursorExpiresWhenTheSiteGainsOrLosesAPartition` failed before.
