# A site's scan ended early, and omitted tentative records

- **Found by** an independent tester (a model), on real processes. No release had it.
- **Symptom.** A cut site had 3,000 tentative records of 2 KB. A scan with `limit=10000` returned 1,937 of them, and `next: null`.
- **Cause.** [The bound on a scan's copy](bug-large-reads-exhaust-site-node.md) assumed that a head and its body take at most twice their record's size. A head repeats the prefix that a field's name shares with a name in a procedure, and a body keeps removed fields. So the copy ended before the page was full, and the page took that for the end of the tentative records.
- **Fix.** `DetachedScan` counts the size of the record, which its head states, and not that of its rows.
- **Cost.** The copy of such records can take about 19 MiB, in place of 8.
- **Test.** `DetachedScanTest.pageOfRowsThatExceedTwiceTheirRecordsHasACursor`.
