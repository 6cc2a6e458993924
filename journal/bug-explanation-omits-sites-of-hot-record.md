# An exception on a hot record names no site

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** If a record changed in more than 2,000 separate commands between a write's acceptance and its verdict, the exception names no competing site and no winner.
- **Cause.** `SiteChangeSearch` reads one logged section for each change, and gives up beyond that count. The history index has no sites.
- **Open.** A larger count would only move the limit. The search needs the site in the index, or a reply that can say that its list is partial.
- **Test.** `LogReadsTest.siteIsNamedAfterThousandsOfSeparateChanges`, expected to fail.
