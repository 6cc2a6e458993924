# An amended verdict dropped the others of its run

- **Found by** an independent tester (a model), by reading, and shown with the members' execution stages in one process. It was not shown on real processes. No release had it.
- **Symptom.** After a gap, a site's resubmission gives a rejection its lost details back. Two cases went wrong:
  - If an upload or a batch in the same command had a duplicate of that write, the session's neighbouring verdicts became unreadable. A member without that prefetch kept them, so members could differ.
  - If the same command had recorded that rejection and then later verdicts of its session, the execution threw `MalformedDataException`, as it would at every member.
- **Cause.** `VerdictWriter.tryReplaceVerdict` writes the whole run again, from the result of `findRun`. That result can be a part of the run: a [prefetch](bug-duplicates-are-not-charged.md) keeps only the expected verdicts, and the session's cached run lacks those that were appended since.
- **Fix.** The replacement reads the open run, or the whole stored one. The other callers of `findRun` use only the verdict of their own sequence.
- **Test.** `PrefetchedVerdictsTest`. Its four cases failed before the fix.
- **Cost.** One seek on the executor loop for each amended verdict.
