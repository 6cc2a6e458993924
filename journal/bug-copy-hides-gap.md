# A local copy consumed the notice of a gap

**How it showed.** After a restore with a gap, `getRecord` went from a value to none without a failed call, while a copy of another prefix was open.

**Cause.** The copy's request met `history_forked` first, and the client dropped its read guarantees, as it does once for any call.

**Fix.** The client keeps a refusal that only a copy has seen, and the application's next read of a view fails with it. Leaving the guarantees in place would instead stop the copy of an application that never reads from a node.

**Test.** `DeviceFilesTest.copyLeavesTheNoticeOfAGapToTheNextRead`, and its twin in `local-copy.test.ts`.
