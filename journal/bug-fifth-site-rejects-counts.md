# A fifth site's deferred change rejects other sites' pending counts

This bug is open.

- **Found by** a review (by a model) of the promises. It is a regression of [a fix](bug-count-behind-deferred-write.md); release 0.2.0 committed such a count.
- **Symptom.** Four sites have made deferred changes of a stock record, and a fifth does. Every site's count that had not seen that change gets `count_unobserved`. It is listed and changes nothing, and a new count works.
- **Cause.** The fifth entry of `deferred_writes` replaces all by one that stands for every site. A count then cannot tell whether its own site made that change.
- **Left to try.** No fix was built. An entry for every site is exact, but a shared counter would then exceed 192 bytes for good, and lose its cheap replay at every site.
  Further sites' entries could be records of their own. Those need a key form for the longest SKUs, and a pending count of an earlier pack does not observe them, so it would again lose units unlisted.
  That design must keep changing the entry `*` while an earlier version is open.
- **Test.** `CountTest.countCommitsBehindTheDeferredWriteOfAFifthSite`, which is expected to fail.
