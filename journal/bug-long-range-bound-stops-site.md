# Long bounds of `lookup_range` stop a site's nodes

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A valid call whose bounds shared 370 U+0000 characters stopped each node that executed it. If the call was in the tentative log, the nodes stopped again at every start, and other sessions' writes stayed at the site.
- **Cause.** The view records a range read under a guard key, the common prefix of its bounds. Escaping doubles each U+0000, so that prefix could exceed the 1,024 bytes of the view's index, which no stored key does.
- **Fix.** `RangeGuards.addGuard` cuts the prefix to what the index holds. A shorter guard covers more keys, so it can only make a write run again. No verdict changes, and a log with such a write now replays.
- **Elsewhere.** Every other key of the view is a record's, an index entry's or an internal one, all bounded before they are written. The seeded test drives keys, prefixes, partitions and bounds beyond their limits through each range function.
- **Test.** `ExtremeKeyTest`. Without the fix, its scripted case and one of its three seeds stop the node.
- **Cost.** None.
