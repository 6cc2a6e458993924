# A count behind its site's deferred write lost or doubled units

**Found by** an independent tester (a model) of the freight rules.

**How it showed.** A cut site with 10 units transferred 4 to a partition that it does not hold, and counted the other 6. Both committed, and 2 remained. Behind a receipt that a lagging node had deferred, the units were added twice. Nothing was listed.

**Cause.** A deferred write has no effect on the view. The count observed the stock without it, and the commit group then took the deferred change for another site's, which a count keeps.

## The fix

A deferred change stores its id under its site in the record's `deferred_writes`. A count observes its site's entry, and is rejected with `count_unobserved` if that has changed.

| Rejected option | Why |
| --- | --- |
| Add the deferred change to what the count saw | Whether a counter left out the units of a deferred reservation is unknown. A wrong guess invents stock |
| Let a deferred write taint, in the view, the keys that it could write | One deferred order or import would block every count of a cut site |
| One id for all sites | Any site's transfer into a partition would reject its owner's counts |
| An entry for every site | A record of 192 bytes or more loses the cheap replay of hot counters. So four entries collapse into one that stands for all |

## The other observations

| Observation | Behind a deferred write | By a deferred write |
| --- | --- | --- |
| A holding's id | Right: the site saw the old holding, and the write is rejected and listed | Wrong: it was evaluated at commit, so a pick consumed a reservation that had replaced the one its site saw |
| The latest count | Right: the change is listed | Wrong: a receipt crossed a count unlisted |
| The mark `expiring` | Right | Wrong: see bug-expiry-rejects-deferred-pick.md |

A lagging node has the records, so with `observe_when_deferred` it now observes them. This is an option because such a view can be older than the caller's own writes: a custom
compare-and-set would start to fail. The pack allows for that by letting a deferred write act on any holding of its own principal.

A node that does not hold the partition sees nothing, which is the usual case of a transfer to another site: the truck arrives, its load is counted, and the cut site's transfer adds it again. A procedure does not know its CSN, so a count
cannot store one to compare with. It stores its accept time, and a deferred change from before that is listed. The clocks decide only the listing; a truck takes longer than their usual error.
Such a node's pick acts on whatever holding has the id, as the manual says.

**Cost.** Such a count must be repeated. A stock record that a deferred write changed has one more field, and so has a counted one. A lagging node runs each deferred freight write once. Program format 3.

**Why the checks missed it.** The checker's model takes a count's difference from the verdict, since a history does not say what a site saw.

**Tests.** `CountTest.countBehindItsSitesDeferredWriteIsRejected` and `DeferredObservationTest`.
