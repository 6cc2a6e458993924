# Each replaced disk multiplied the retained writes

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** New nodes held 1.4 to 2.0 GB for 500 MB of writes. In the simulator, 25 KB became 150 KB after five replacements. The duplicates pushed older writes out of `site.retained_write_bytes`, so a recovery listed the nodes as incomplete.
- **Cause.** A new node stored each peer's writes in full, and those included the peer's own copies.
- **Fix.** It omits a committed entry that another node's finished copy had. It keeps one source's duplicates, because an entry that was copied while tentative is in a batch whose CSN precedes its commit.
- **Cost.** A few bits of heap for each copied entry. They are not stored, so a restart between two sources left duplicates until [a later fix](bug-repair-duplicates-retained-writes.md). It first opened [a window for a loss](bug-early-copy-hides-committed-write.md).
- **Why the checks missed it.** No test replaced disks under a quota that was close to the writes' size.
- **Test.** `RetainedWriteCoverageTest.replacedDisksKeepEveryWriteThatFitsTheQuota`.
