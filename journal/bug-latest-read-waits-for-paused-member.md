# A site's `latest` reads wait 3 s at a paused member

- **Found by** a developer (a model), during the work on [failed members](member-failover.md), and reproduced in the simulator.
- **Symptom.** A `latest` read that a site sends just as the member of its query link pauses takes 2.8 to 2.9 s of virtual time, in four seeds. It takes about 66 ms otherwise.
  Those reads succeeded, and the site recovers without an operator. Verdicts resume within 1 s of the same fault.
- **Cause.** `LeaderWatch` moves only the feed and the upload away from a silent member. `QueryLink` waits for its own timeouts of 3 s.
- **Fix.** None was attempted. The watch could move the query link too, which already resends its queries on a new link. It would then have to avoid that link's member as well.
- **Test.** `MemberFailureTest.latestReadAvoidsAPausedMember` is expected to fail.
