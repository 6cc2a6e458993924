# A long drain stopped a site node's requests for 200 ms every few seconds

- **Found by** a developer (a model) in [the drain of 12,000,000 writes](heal-latency.md#large-sites), and explained by another.
- **Symptom.** With a tail of 2,500,000, the accepting node's main loop had tasks of 206, 228 and 245 ms, 5 s apart. Clients failed over after 200 ms.
- **Cause.** A session caught up with a rebase when it was first used. It then visited each of its committing writes, and after the publication it removed each. The rows of all sessions share their pages, so most visits loaded one.
  An entry from a peer, or the requests that wait for verdicts, use many sessions in one task.
- **Fix.** Catching up takes logarithmic time. `DecidedWriteScan` visits the writes in the rebase's steps. The publication splits them off the session's treap, and later steps free them.
  In the same run afterwards, on a less busy machine, that node's longest task took 27 ms, and its peers' 45 and 53 ms. The acknowledgement p99 fell from 145 to 34 ms. The drain of 12,000,000 was not repeated.
- **Test.** `SessionTableTest.noCallVisitsAllCommittedWritesOfASession` counts the page loads of each call. `rowsMatchAModelAcrossRebasesAndEvictions` checks the split.
- **Cost.** Four bytes for each session with tentative writes, in version 6 of the view's checkpoint. A rebase has more, shorter steps.
