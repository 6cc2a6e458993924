# A member that is cut off or late reports its state as the fleet's

- **Found by** independent testers (models), on real processes, and by a failure of `BookingImportTest`.
- **Symptom.** With hq-1 cut from its group, `recall status` said that every site had confirmed a recall that one had never seen. An export lacked a committed import, and `log --follow` printed nothing. A member whose links were 5 s late stayed `healthy`.
- **Cause.** A member without a quorum answers from its own state, and only `view=latest` and a few commands asked the group first. Earlier fixes had covered one reader at a time.
- **Fix.** At a member, each request that implies "this is all so far" now starts with a read index. A cut or late member then answers `commit_unreachable`, and the clients move on. Commands that read a view or a status first read the latest CSN (`LatestState`), which their session token then enforces.
  A member whose round trip to a quorum exceeds 2 s, while the others get their entries in time, also counts as without a quorum, so it is not ready and feeds no site.
  The first version lacked the second condition. `SlowMemberTest` then failed: in a saturated network, members left their sites although no other could do better.

  | Request or command at headquarters | Needs | Has |
  | --- | --- | --- |
  | `/v1/log`, `/v1/history`, `/v1/changes`, `/v1/partitions`, `/v1/exceptions`, `/v1/sessions/NAME`, `/v1/copy` | Every earlier commit | A read index for each request |
  | `/v1/writes/...` and lists of verdicts | A verdict is final in any view, and its absence is not | A read index if there is none |
  | Records, scans, look-ups, dry runs and a watch's first page | The view that the caller chose | The session's guarantees, or a read index for `latest` |
  | `/v1/status`, `/health/ready`, `/metrics`, `oxbow status` | The node's own state | That. The dashboard asks every member |
  | `recall status`, `recall place` | Every earlier commit | The status of a member that has the latest CSN |
  | `export`, `index list`, `procedure list` and `show` | The same | The latest CSN in the token. A cut site gives its own state, and says so |
  | `log`, `history`, `exceptions`, `mirror` | The same | The endpoints above |
  | `apply-topology`, `retire-site`, `revoke`, `rotate-ca`, `upgrade`, `import --procedure` | The same | A `latest` read of the catalog, as before |
  | `backup`, `revert`, `gap-report`, `confirm-gap` | The same | A read index, as before |

- **Test.** `StaleNodeTest.cutMemberRefusesWhatAnotherMemberAnswers`, `memberWhoseLinksSlowDownGraduallyIsNotReady` and `RecallCommandTest.commandsDoNotReportTheStateOfACutMember`.
- **Cost.** Those requests take one more round trip to the leader and the witnesses. While the group cannot commit, they fail, and only reads of the committed view work.
