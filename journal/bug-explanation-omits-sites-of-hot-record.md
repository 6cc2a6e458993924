# An exception on a hot record named no site

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** If a record had changed in more than 2,000 separate commands between a write's acceptance and its verdict, the exception named no competing site and no winner.
- **Cause.** `SiteChangeSearch` reads one logged section for each change, and gave up beyond that count, or beyond 500,000 changes.
- **Fix.** Those counts now end a segment, and the search goes on with the next. `ChangeSegments` caches each site's last change in a segment. A search that exceeds its second is left out of the reply, as before, and the next request continues it.
- **Rejected.** The site in the history index would cost every commit.
- **Cost.** A cache of about 100,000 changes at most. A very long history needs several requests, and the exception shows no competitors until then.
- **Tests.** `LogReadsTest.siteIsNamedAfterThousandsOfSeparateChanges` and `ChangeSegmentsTest`.
