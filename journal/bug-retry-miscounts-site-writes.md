# After one retry, a site's tentative writes counted as its peer site's

- **Found by** an independent tester (a model) of the fix in [bug-busy-peer-blocks-retirement.md](bug-busy-peer-blocks-retirement.md).
- **Symptom.** `site_tentative_count` was 0 at a site with 100 tentative writes, so `retire-site` passed its check and took a working site's rights away.
- **Cause.** The log took an origin's site from its first write. That can be the copy of a peer site's write, which a node logs for a retry with a new prediction.
- **Fix.** The log counts each write by its own site.
- **Cost.** Each entry is decoded when it is indexed, and its row in the paged index has 8 more bytes.
- **Why the checks missed it.** The test had no retry.
- **Test.** `FleetChangeTest.predictionOfAPeerSitesRetryDoesNotHideASitesTentativeWrites`.
