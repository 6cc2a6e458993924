# One client's unread change polls stopped a site node, and filled a commit node's heap

- **Found by** `HttpBudgetBenchmark` at a commit node ([http-budgets.md](http-budgets.md)), and by a developer (a model) who repeated that load at a site node.
- **Symptom.** One client sent 1,300 long polls for 4 MB of changes, and read no response. A site node answered nobody for 27 s. A commit node's resident memory grew by 2.7 GB.
- **Cause.** A long poll reserves nothing in the response budget, so each page was decoded before it could be refused. At a site, all those reads ran on the main loop without a pause.
- **Fix.** A poll asks the budget before it reads (`PollResponder`): at a site always, and at a commit node if it had to queue. At a site, the read also takes its turn in `PageScheduler`.
- **What remains.** The commit node's growth is garbage within its heap limit, and no leak: after a full collection, the heap had grown by 7 MiB both before and after the fix.
  Each page that is served still leaves some. So do pages of the write log, which added 1 MiB of live heap.
- **Cost.** While a principal's share of the budget is in use, its polls can get 429 even for a small page.
- **Why the checks missed it.** The benchmark sent its change polls only to a commit node.
- **Test.** `ChangeFeedTest.pollAtASiteReadsOnlyInItsTurn` and `queuedPollsAtACommitNodeAreRefusedWithoutARead`.

Each cell is one run, on 32 cores with a load average of 40 to 90.

| Node | Longest wait for `/health/ready`, before and after | CPU time | Peak resident memory |
| --- | --- | --- | --- |
| Site | 27.5 s, 0.7 s | 30 s, 4.4 s | 602 MiB, 544 MiB |
| Commit, with a heap limit of 3 GiB | 3.0 s, 2.1 s | 13 s, 7.9 s | 3,331 MiB, 2,324 MiB |
