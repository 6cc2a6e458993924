# Flushes of over 35 s starved a site's snapshot

- **Found by** a torture run; [torture.md](torture.md#no-snapshot-while-flushes-were-slow) has the first fix, which only raised the limit from 5 s.
- **Symptom.** With flushes of 60 s and continuing commits, a new site had no snapshot after 180 s.
- **Cause.** A member gives up waiting for its flush. The next member offered its own latest CSN, which needed a new flush.
- **Fix.** After a member's refusal, the site keeps its target CSN for the next member. Every flush brings that fixed CSN nearer, however long it takes.
  Waiting without a limit would have kept the site at a member whose flush never ends.
- **Cost.** None known. The frames after the snapshot start a little earlier.
- **Test.** `SlowFlushSnapshotTest.receiverKeepsItsTargetIfEverySenderGivesUpOnItsFlush`.
