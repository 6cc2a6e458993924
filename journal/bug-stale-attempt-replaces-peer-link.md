# An abandoned connection attempt replaced a working peer link

- **Found by** `PeerSiteTrafficTest.siteWithoutUplinkGetsEachCommitOnce`, which sent 1.40 times its commits once a group's founding write had shifted the run.
- **Symptom.** After a heal, a node sent a window of frames, lost the link, and sent that window again.
- **Cause.** A cut delays the packets of the attempts that timed out during it. One arrived just after the live link had opened, and the accepting node took the newer link for the current one.
- **Wrong guess.** That a second pair of nodes had been selected while the route settled. The bytes were all on one pair.
- **Fix.** A link replaces a session only with its first message, which an abandoned attempt never sends.
- **A second duplicate.** With that fix, `dataStaysOnOneLinkAtATimeIfAllAreSlow` sent 2.06 times its backlog, and 1.90 times before. In both runs a link that had just been closed as slow reopened and got a further window, since its other end had not learned of the move and still selected it.
  A selection now counts only if that peer reports the latest move.
- **Test.** The first test, which passes with the fix at the commit where it failed. Later commits shifted the run again, and 14 other times of the heal did not hit the race.
  `AbandonedAttemptTest` now opens such a link itself. Without the fix, both of its cases in the dialing direction fail.
