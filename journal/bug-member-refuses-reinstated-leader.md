# A member that missed a reinstatement refused its leader

- **Found by** an independent tester (a model) by reading. Another showed it on real processes.
- **Symptom.** hq-1 was revoked, and reinstated while hq-5 was cut off. hq-1 then became the leader. hq-5 was still not ready 40 s after its links had healed, and logged that hq-1's certificate is revoked. The other four went on.
- **Cause.** `PeerPolicy` checks a link against the member's applied catalog, and only the leader sends the entry that would correct it.
- **Fix.** A member that reaches a quorum for 20 s, but receives nothing from the leader that they report, deposes it (`UnreachableLeaderDetector`). The next leader sends the entry. This also ends the exclusion of a member whose link to the leader is cut, or whose topology file lacks it.
- **Not chosen.** A follower could vouch for the leader. It would have to vouch for a certificate, since a revoked one may carry the same name.
- **Test.** `RefusedLeaderTest`, where a cut stands for the refusal. Its second test cuts the members in a ring, so that no leader reaches all.
- **Cost.** One election. Where no member reaches all others, each waits four times as long before its next one, up to an hour. If only the deposed leader reaches the witnesses, verdicts stop for the seconds until it leads again. Members of 0.7.0 report no leader, so they do not count toward that quorum.
