# A gap loses a site's write once its disks were replaced (open)

- **Found by** the developers of release 0.7.0, and shown on real processes by an independent tester (a model).
- **Symptom.** A site's three disks are replaced one at a time after a write has committed. A gap then lists the write as `write_lost`. Release 0.6.0 recovered it.
- **Cause.** A new disk gets the committed state and the tentative writes from its peers, but not their retained writes.
- **Fix.** None yet. A new node must copy `retained-writes/` from a peer before it counts as caught up. With two witnesses and the default protection there is no gap.
- **Cost.** None.
- **Test.** The expected failure in `GapLossTest`.
