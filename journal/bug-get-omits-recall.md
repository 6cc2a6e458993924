# `oxbow get` showed a recalled pallet without its recall

- **Found by** a model that compared the manual's pages. The manual had it as a caveat.
- **Symptom.** The HTTP API showed a recall as `restriction`, but `oxbow get` and the Java client did not. The dashboard showed a recalled pallet in transit like any other.
- **Cause.** `RecordReply` and `FleetRecord` lacked the field, so the client dropped it.
- **Fix.** Both records have it, in both client libraries, and `get` prints it. The dashboard says that it has not checked the recalls of a pallet in transit or a provisional one. Checking them [is a feature](limits.md#the-only-fix-is-a-feature).
- **Cost.** None. The records keep their former constructors, but a record pattern needs the new component.
- **Tests.** `RecallCommandTest.listsACutSiteAndItsEarlierClaim` failed before. `check-record-search.ts` checks the dashboard.
