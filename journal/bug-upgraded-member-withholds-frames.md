# An upgraded member that reached only an old leader sent no frames

- **Found by** an independent tester (a model), on a cluster, after the [fix for a diverged member's frames](bug-diverged-member-feeds-sites.md).
- **Symptom.** During an upgrade, one member of 0.8.0 was cut from all members but the leader, which ran 0.7.0. It stayed ready, but a site that reached only this member got no verdict in 30 s. With 0.7.0 the verdict came at once. A site that reached other members left it within 5 s.
- **Cause.** A frame needed an equal digest or two abstentions. A follower executes with one peer, and that peer had no digests.
- **Fix.** A member that is connected only to members of 0.7.0 releases its undisputed commands.
- **Limit.** A member that reaches only a leader of 0.8.0 still waits if that leader has no digest of a command, as after its checkpoint. That was not reproduced.
- **Cost.** Such a member's frames are unchecked, as those of every member with two peers of 0.7.0 already were.
- **Test.** `ChangeAgreementTest.aMemberThatReachesOnlyRelease07ReleasesACommand`.
