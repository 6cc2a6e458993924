# One scan exhausted a site node's heap, and a session's status had no bound

- **Found by** two independent testers (models), on real processes.
- **Symptom.** A cut site had 9,000 tentative records of 500 KB. One scan with `limit=10000` stopped its node with `OutOfMemoryError`. The status of a session with 1,000 results of 60 KB took 60 MB, and thirty such requests delayed other clients by 2.7 s.
- **Cause.** `DetachedScan` copied up to `limit` tentative records on the main loop, and only the page that it read from the copy had a limit in bytes. A session's status counted only writes, and was encoded on the main loop.
- **Fix.** The copy ends at twice a page's size. An index look-up that would need more reads its page on the loop, as it did above 10,000 records. A first page that is already full is returned without any copy.
  `pending` ends at 4 MiB of results, and `PageEncoder` encodes it.
- **Cost.** A client refreshes only the predictions that fit into 4 MiB. The later writes still get their verdicts.
- **Tests.** `DetachedScanTest`, and `LargeScanTest.statusOfASessionWithLargeResultsEndsAtItsByteLimit`.
- **Not changed.** [Lists of verdicts](bug-verdict-list-blocks-the-loop.md), which were fixed later, and [reads that wait for a flush](bug-log-read-has-no-deadline.md).
