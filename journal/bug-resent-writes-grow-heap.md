# A lagging node's heap grows with its resent writes

This bug is open. It came with the fix in [bug-earlier-copy-hides-followed-write.md](bug-earlier-copy-hides-followed-write.md), which stays because that bug was a wrong answer.

- **Found by** a review (by a model) of that fix.
- **Symptom.** A site node's heap must not grow with its tail. It holds one map entry for each write that two nodes accepted, if the first copy requires a CSN that the node lacks and a later copy a lower one. The entries go when the node reaches that CSN.
- **Cause.** `RequiredCsns` keeps its reductions in a `HashMap`.
- **Why it is open.** No fix has been tried, for lack of time. A limit on the entries would bring the wrong answer back beyond it.
- **To try.** Keep the reduced CSN in the write's row of `PendingWrites`, which is off the heap and part of a view checkpoint.
- **Test.** `RequiredCsnsTest.heapEntriesDoNotGrowWithTheResentWrites`, which is expected to fail.
