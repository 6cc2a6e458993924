# A gap lost a site's write once its disks were replaced

- **Found by** the developers of release 0.7.0, and shown on real processes by an independent tester (a model).
- **Symptom.** A site's three disks were replaced one at a time after a write had committed. A gap then listed the write as `write_lost`. Release 0.6.0 recovered it.
- **Cause.** A new disk got the committed state and the tentative writes from its peers, but not their retained writes. Release 0.7.0 had removed that copy with the old recovery.
- **Fix.** A node that starts without state copies the committed entries of each peer's retained and live log (`RetainedCopier`). It serves meanwhile, and its status has `has_uncopied_writes`. It indexes its own stamps in a scratch store first, so it stores no entry twice, and an interrupted copy needs no position. It also adopts the vector of what the peer has resubmitted, since the former verdicts of those entries are gone.
- **Cost.** Each new disk receives up to twice `site.retained_write_bytes` within its site, and the sender truncates no log meanwhile. A new channel, two messages and the file `copied-peers`. A peer of an earlier release is copied only once it is upgraded.
- **Test.** `ReplacedDiskGapTest`. A third of the restores in `RecoveryEquivalence` follow the replacement of a site's disks.
