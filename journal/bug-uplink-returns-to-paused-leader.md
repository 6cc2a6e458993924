# A site's uplink returned to a paused leader

- **Found by** `SlowMemberTest`, in one seed of 60. In release 0.2.0 that is seed 56, which the suite did not run.
- **Symptom.** The commit leader was paused and replaced within a second, but the site had no verdict for over 3 s.
- **Cause.** The node with the uplink learned of the new leader and moved its links. While they were opening, it neither had nor claimed the uplink. Its peers knew nothing of the change, and connected to the paused leader, whose kernel accepts connections. Each of them held the claim for 1.5 s.
- **Fix.** A node claims the uplink while it moves its links. The limit on a claim without progress still applies.
- **Test.** `SlowMemberTest.slowLeaderIsReplaced`, unchanged.
