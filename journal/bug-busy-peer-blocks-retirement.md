# An idle site could not be retired while its peer site worked

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `retire-site` told the operator to stop the scanners of a site that had no write. The only ways on were to stop the peer site or to pass `--discard-tentative-writes`.
- **Cause.** A node's `tentative_count` includes its peer site's writes.
- **Fix.** The status also has `site_tentative_count`, and the command checks that.
- **Rejected.** The first fix skipped the check at a connected site with a peer site, and relied on the seal. That lost nothing, but another tester showed that a mistyped name then retired a working site for good.
- **Cost.** None.
- **Why the checks missed it.** No test retired a site under a peer's load.
- **Test.** `FleetChangeTest.statusTellsASitesTentativeWritesFromThoseOfItsPeerSite`.
