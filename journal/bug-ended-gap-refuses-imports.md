# A gap that has ended still refuses imports of calls

**Open.**

- **Found by** an independent tester (a model), who attacked the [import's check of the gap report](bug-gap-hides-imported-calls.md). Release 0.7.0 had no such check.
- **Symptom.** A fleet has had a gap, and every node has resubmitted. Later an admin adds a site. Until its nodes run, `import --procedure` is refused, because they "have not resubmitted". An import with only a site's `--url` is refused for good. Nothing is sent, and `--allow-missing-nodes` overrides both.
- **Cause.** Nothing records that a gap has ended. The report compares today's nodes with the latest restore, and only headquarters has it.
- **Why it is open.** A new site looks like one whose registration the gap lost, and such a site can hold calls. The check could end after the ledger's 7 days, but no record that a site holds has the time of a restore. Adding one changes the catalog's format, and was not tried.
- **Test.** The last assertion of `ImportAfterGapTest` is expected to fail.
