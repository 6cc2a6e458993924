# A read showed a write that its token omitted

- **Found by** an independent tester (a model) of the site nodes: 3 of 98 and 3 of 34 pairs of reads.
- **Symptom.** A key was read at one node, and was missing at the next node with that read's token.
- **Cause.** A point read may name the view before the node's last entries if they left the key alone and nothing was replayed since. An append advances a running rebase, which can replay that very write, and the replay count was taken afterwards.
- **Fix.** `RecentAppends` takes the count before the entry's first append.
- **Cost.** A point read just after such an entry waits for the second disk.
- **Why the checks missed it.** The window is the last steps of one rebase, and the observer compares values, not tokens.
- **Test.** `ReadTokenTest.tokenNamesAWriteThatARebaseReplayedWithinItsAppend`.
