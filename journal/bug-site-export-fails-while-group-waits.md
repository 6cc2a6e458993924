# A site's export fails while the group waits for its witnesses

- **Found by** an independent tester (a model), on real processes, before the release.
- **Symptom.** With the witnesses cut off, `export`, `index list` and `procedure list` at a site failed with `commit_unreachable`. They worked once the site had lost its uplink too.
- **Cause.** Two fixes met. These commands [first read the latest CSN](bug-stale-member-reports-fleet-state.md), unless the site is disconnected. A group that [waits for its witnesses](bug-commits-without-witnesses.md) keeps its sites connected, and gives no read index.
- **Fix.** At a site, `LatestState` treats that refusal like a missing uplink. The command says so, and shows the site's own state. At headquarters it still fails.
- **Test.** `RecallCommandTest.siteExportsItsOwnStateWhileTheGroupWaitsForWitnesses`.
- **Cost.** The command first waits about 3 s for each node of the site. So does any other request that a site passes to a waiting group, such as the look-up of a session. Valid writes took 10 to 20 ms meanwhile.
