# A restore often got the position of only one node of a site

**Who found it.** `WitnessRestoreTest` failed once on a loaded machine: the restore had every commit, but no `exact_through_csn`.

**How it showed.** The site had been cut before the last commit, so it could not prove a gap. That leaves one reason: no majority of its nodes answered within the restore's 15 s. The failed run's logs were not kept, so this is an inference.
The simulator shows it with a delay between the site and the restoring node, which a starved process also causes. These are the times to a majority in 20 restores after outages of 4 to 29 s, in the restore's steps of 3 s:

| Delay each way | Before | After |
| --- | --- | --- |
| 1 ms | 3 to 6 s | 3 s |
| 450 ms | 9 to 18 s | 3 to 9 s |
| 600 ms | 12 to 36 s | 3 to 9 s |
| 1 s | 21 to 33 s, and no majority within 45 s in 6 of 20 | 3 to 15 s |

**Cause.** A site lets one node carry its uplink. The first node to reach the restore claimed the uplink, so its peers stopped trying. A slow set-up or a long round trip prolongs that claim. Each peer then had to find the one listening member among five by itself.

**Fix.** A node that a restore has asked names that member in its peer status for 15 s. Its peers connect there at once, whoever claims the uplink. A longer wait would not have helped on a long path, where the claim need not end.

**Test.** `RestoreSurveyTest`. `WitnessRestoreTest` is unchanged.

**Cost.** One optional field in `PeerStatus`, which older nodes ignore. During a restore, a site's three nodes set up their links at the same time.
