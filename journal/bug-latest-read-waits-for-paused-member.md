# A site's `latest` reads waited 3 s at a paused member

- **Found by** a developer (a model), during the work on [failed members](member-failover.md), and reproduced in the simulator.
- **Symptom.** A `latest` read that a site sent just as the member of its query link paused took 2.8 to 2.9 s of virtual time. It takes about 66 ms otherwise.
- **Cause.** `LeaderWatch` moved only the feed and the upload away from a silent member, and ran only at the node with the uplink. `QueryLink` waited for its own timeouts of 3 s.
- **Fix.** The watch also moves the query link, which resends its queries, and it avoids that link's member. A node without the uplink runs a watch while its query link is in use. The read now takes 0.6 to 0.8 s.
  A leader that pauses within 30 s of another costs the election timeout, so the read then takes 1.05 s. On a slow uplink there is no watch, as before.
- **Test.** `MemberFailureTest.latestReadAvoidsAPausedMember`, at each node, and `firstLatestReadAvoidsAPausedMember`. All four cases failed without the fix. [Its timing changed](changed-checks.md#release-080), so `latestReadAvoidsLeadersThatArePausedInQuickSuccession` covers the second leader.
- **Cost.** Up to two more idle links from a site to the commit group, until two minutes after a node's last query.
