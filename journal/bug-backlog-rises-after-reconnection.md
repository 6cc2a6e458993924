# The dashboard's backlog rose during a drain

- **Found by** an independent tester (a model) of [the dashboard's fixes](bug-dashboard-wrong-facts.md), once. At 100 kbit/s and without new writes, it read 2,736, 2,002, 2,736, 547.
- **Symptom.** In the simulator, the figure went from 143 to 303 when the upload reconnected. On a slow uplink, a move to another member does that.
- **Cause.** The figure is what has yet to arrive. A new link's first report counted the site's whole tail, with the writes that had committed and whose verdicts were still in transit.
- **Fix.** A report leaves out what the member had committed when the link opened (`TailUploadSource`).
- **Cost.** None.
- **Why the checks missed it.** The test of a slow drain had a scripted site, which kept its link.
- **Test.** `SlowMemberLinkTest.reportedBacklogDoesNotRiseWhenTheUploadReconnects`.
