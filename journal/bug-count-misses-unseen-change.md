# A count or an import silently doubled units that its node had not seen change

**Found by** an independent tester (a model) of the freight rules.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A receipt of 4 committed through one node, and an isolated node of the same site counted 14. The stock became 18, unlisted | A count keeps every change that its node had not seen. Only a change that committed after the count was listed | A count that keeps a change is listed as `concurrent_count` too |
| A cut site imported the 10 units that it saw, and reserved them. Another site had reserved them meanwhile; both committed | An import overwrote the record at its commit, however old its site's view was | Rules can observe, and `stock_rule` applies the import as a count: by its difference from what the node saw |

Listing only the changes of the count's own site would need each write to leave its site in the record. That ends the cheap replay of hot counters, and another site's change is as doubtful anyway.

Which rules run for a write can differ between its executions, so a rule's observations are stored under a hash of its version and its record, not by position. An inline write stores none: it computes its
value from the state at its commit, and adding the unseen change again would double it.

**Cost.** A count of busy shared stock is usually listed. An import reads each stock record that it replaces, and at a site uploads about 25 more bytes for it. A site's import that crosses a count is rejected.

**Why the checks missed it.** The checker's model takes a count's difference from the verdict, and no workload imports at a site.

**Tests.** `CountTest.countIsListedIfItsNodeMissedAChangeOfItsOwnSite` and `importAtACutSiteKeepsTheReservationsOfOthers`.
