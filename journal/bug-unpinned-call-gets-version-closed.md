# An unpinned call at a commit node was rejected with `version_closed`

**Found by** an independent tester (a model) of the procedures.

**How it showed.** Under load, about one registration in 80 gave one concurrent call a final 403 `version_closed`, although it had pinned no version.

**Cause.** `CommitWrites.appendWrite` read the applied state twice while the executor's thread replaced it. The write got the old version from one state, and from the next a CSN at which that version was closed.

**Fix.** It reads the state once. A dry run also takes its catalog and CSN from two sources, but executes with the catalog that resolved its version, so it cannot meet the closing.

**Cost.** None.

**Why the checks missed it.** The simulator runs each task to its end, so no other thread falls between two reads.

**Test.** `ConcurrentRegistrationTest` commits a registration from within each access to the request's token, one of which lies between the two reads. The tester's load showed it after 87 and 76 registrations.
