# A gap that had ended still refused imports of calls

- **Found by** an independent tester (a model), who attacked the [import's check of the gap report](bug-gap-hides-imported-calls.md), before any release.
- **Symptom.** A fleet has had a gap, and every node has resubmitted. Later an admin adds a site. Until its nodes ran, `import --procedure` was refused, because they "have not resubmitted". An import with only a site's `--url` was refused for good.
- **Cause.** Nothing recorded that a gap had ended. The report compares today's nodes with the latest restore, and only headquarters has it.
- **Fix.** The leader stores `_system/gap_end` once no node is missing or resubmitting, and no lost registration of a site is known. The import reads the gap report only without that record. A node that turns up forked afterwards deletes it.
- **Cost.** One catalog record, and one optional field of a resubmission step, both only after `finalize`.
- **Limit.** A site whose registration the gap lost, and of which no other site knew, counts only once it connects. Nothing could show it earlier.
- **Test.** `GapEndTest`, and the end of `ImportAfterGapTest`, which was an expected failure.
