# The mirror stayed with a member that was cut off, and reported no lag

- **Found by** an independent tester (a model), before the mirror was released.
- **Symptom.** The other four members committed for 30 s. The table stayed at CSN 44 of 74, while `current_at` was 0.5 s old.
- **Cause.** A member without a quorum answers reads from its own state. Its empty pages had its own last CSN, which the mirror took for the fleet's, and a client leaves only a node that fails.
- **Fix.** Such a member refuses a request for the fleet's changes with `commit_unreachable` in place of an empty last page. The write log keeps its behaviour, so the mirror confirms each empty page of it with a linearizable read.
- **Cost.** An idle table of writes makes one such read a second. A group without a quorum shows as a growing lag.
- **Why the checks missed it.** They killed members, and checked totals but not the lag.
- **Test.** `FleetReadTest.memberWithoutAQuorumDoesNotReportTheEndOfTheChanges`, and the cut in `PostgresMirrorTest.recordsAreCopiedAndFollowedAcrossAHalfOpenConnection`.
