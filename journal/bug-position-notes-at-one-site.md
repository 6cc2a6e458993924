# One cut site made a second recovery reject a retired site's write

- **Found by** a review (by a model) of the recovery's code, and reproduced in the simulator.
- **Symptom.** A retired site's reservation ran before the receipt that it needed, if the catalog's first site missed either recovery.
- **Cause.** Only that site kept the new positions of retired sites' writes.
- **Fix.** Three replica sets keep them, and those that have reported are preferred. A copy at each of 300 sites would multiply the notes by that number.
- **Cost.** Three times the notes. The case in which [all three sets are late](bug-position-notes-at-late-sites.md) needed a later fix.
- **Why the checks missed it.** The seeds that retire a site cut none.
- **Test.** `RetiredSiteRecoveryTest.positionOfAWriteOutlivesACutSite`.
