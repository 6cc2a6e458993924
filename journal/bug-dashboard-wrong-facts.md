# The dashboard and the scanner page showed wrong facts

**Found by** an independent tester (a model) of the dashboard, in Chromium.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Undo of a Reopen lost the note, resolver and time | It resolved anew | A reopening keeps the resolution in a record of its own, and `restore` brings it back | `check-exception-actions.ts` |
| Undo said "Undone." and did nothing, after another supervisor's retry | The reply's count was ignored | Undo names the digest that its action left, and checks the count | The same |
| A retry that a kill cut off said "Failed", even if it succeeded | Every error was a failure | Without a node's refusal, the outcome is unknown | The same |
| Retries at two nodes made three new exceptions, one "Not done" for goods that moved | Three of the loser's four writes were mispredicted | The loser is one write. Its reason names the winner, and its entry is resolved at once if the winner had the predicted result | `ExceptionIdentityTest.retriesAtTwoNodesTakeEffectOnce` |
| Two slots of a dock, lost to different sites, had "the same cause" and one winner | A group was a record, and a dock's day is one | A rejection that names another winner than the record's first starts a group | `ExceptionApiTest.slotsOfOneDockThatDifferentBookingsWonAreDifferentGroups` |
| Search found neither "pallet RED-001" nor an id with a quote | It ran over JSON | It also runs over the explanation and the unescaped strings | `ExceptionApiTest.searchFindsWhatACardShows` |
| A draining backlog read 2,661, 5,000, 1,919 | Below 2,000 unsent writes a block is in the live lane, and its count was dropped for that of a report which had waited behind the blocks | Blocks of both lanes count, and a report counts only once the site has their verdicts | `UploadForwardingTest.backlogOnASlowLinkDoesNotReturnToThatOfAnOldReport` |
| The scanner said "2 available" after reserving both | The line was never cleared | A write clears it | `check-example.ts` |
| Curly quotes in a token gave a browser error, and the scanner accepted any token | No check | Both pages name the problem | Both browser checks |
| A note carried over to later resolutions | The field was never cleared | An action that uses the note clears it | `check-exception-actions.ts` |
| A reader had buttons that fail; the site selector had old counts | | The buttons follow the token's role, and the counts follow each poll | By hand |

**Cost.** A reopened entry has one more record until it is deleted. A search builds each entry's explanation.

**Why the checks missed them.** They had one supervisor at a time and lost no reply. The slow drain was checked only in its first half.

Two browser checks had been relaxed, and are as strict as at first again. `check-fleet-view.ts` has its link of 256 kbit/s and its bounds back. `check-dashboard.ts` again requires that a button does not move at all, which needed a fix: a page scrolls by whole pixels, so the list now makes up the fraction itself.

## A second review, by a pilot user (a model)

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Healthy" beside a backlog | Only the backlog lane or a wait of 10 s counted | 500 pending writes, or one of 3 s, are a backlog. The healthy banner counts the rest | `check-fleet-view.ts` |
| "0 of 5" while two members answered | Without a leader no member is healthy | Without a quorum, the page counts the members that answer | The same |
| A site's page stopped with its node | It knew one URL, and its content security policy allowed no other | It asks the site's other nodes after 1 s | `check-exception-actions.ts` |
| A second click on Retry said "Failed" after the first had worked | Each click had a new `retry_id` | The id stays until its outcome is known. Another supervisor's retry is shown as such | The same |
| A pallet "is at" a location that it had left | A reason describes the moment of its verdict | `move_pallet` says "was at", and the card says when a reason held. Changing the tense of any procedure's text would also change users' values | The same |
| A search stayed inside the open group | The group remained a filter | Typing leaves the group | `check-dashboard.ts` |
| Raw JSON | A retry's result and the details were not formatted | Both are in words | The same |

## A third review, by an independent tester (a model)

| How it showed | Cause | Fix |
| --- | --- | --- |
| A write of two seconds "has waited 5 min" | The browser's clock was fast | The status has the node's clock |
| "History, newest first" began with an older move | A cut site's moves commit late | The heading names the commit order, and a remark the reason |
| Headquarters showed a cut site's old location with the current time | It has only uploaded changes | The result says so, though not which sites are cut |
| A site's history dropped a shipment after its receipt | The site may not read the sender's partition | The result says that other partitions are missing |

`check-record-search.ts` checks all four. The same tester found a slot's end before its start, which the stored order of fields caused, and "Unprotected" wider than its tile on a phone. `ExceptionApiTest.slotIsDescribedFromItsStart` and `check-fleet-view.ts` check those.
