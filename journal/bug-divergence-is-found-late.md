# A site node serves a diverged record for days

- **Found by** a model that read the code and the journal.
- **Symptom.** A record that is wrong behind its checksums is served until the node's digests reach it. A site node compares 1.4 GiB a day. If it restarts sooner than it can compare one partition, it never reaches that partition's last keys.
- **Cause.** A site node compares one range for each `digest.interval_millis`, whatever the size of its store. `DigestAuditor` keeps its position only in memory, and after a start begins at the first key of a random partition.
- **Workaround.** Lower `digest.interval_millis`, or raise `digest.range_bytes`. Both cost reads at the commit nodes.
- **A fix** would store the position, and pace a site node by its store's size, as a commit node is. It has not been tried.
- **Test.** Both cases of `DigestPaceTest.siteNodeFindsTheWrongRecordDespiteALargeStoreOrRestarts` are expected to fail. They use one record for each comparison, and four comparisons a day. `siteNodeFindsTheWrongRecordOfASmallStore` is their control.
