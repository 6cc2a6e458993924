# Bulk actions changed exceptions that were never shown

**Found by** an independent tester (a model) of the dashboard, in Chromium.

**How it showed.** "Resolve all 9" resolved 10 after another supervisor's Undo. "Reopen all 10" reopened 20, and erased 10 notes. After a search that was typed while the node was down, the counter said 10 and the button resolved 402. Also, an entry could appear behind a reader's cursor.

**Causes.** A button sent its filter and the last CSN, but an earlier entry can change its state. The page counted with the fields' filter while it showed the rows of another. A duplicate was listed under the CSN of its first verdict.

**Fix.** An entry, a group and a summary have a digest of their entries' positions and states. A change that names a digest is refused if the matches have another. Digests combine by exclusive or, so the page takes its own changes out of the bulk button's digest, and a change of over 50,000 entries continues with the remainder. A reopening also names the resolutions that it removes, since others can commit before it does.

A CSN of the view would not do: a pending retry that is rejected reopens its entry without any committed change. Sending every shown CSN would add 400,000 numbers to each page after a storm.

The page keeps the query of its rows, and repeats a failed load. A duplicate is listed under its own CSN; `verdict_csn` has the other.

**Cost.** A bulk action is refused, and the list must be updated, if another supervisor has changed any of its entries. A request without `digest` behaves as before.

**Why the checks missed it.** The browser check had a second supervisor, but pressed no bulk button after that one's changes.

**Tests.** `check-exception-actions.ts`, `ExceptionApiTest.bulkResolutionIsRefusedIfAnUnseenEntryMatches`, and in `ExceptionIdentityTest`, `reopeningSparesAnUnseenResolutionAndCanBeUndone` and `writeThatTwoSitesMispredictedIsListedOnceAndAfterEarlierEntries`.
