# Bugs

## Release 0.8.0

Independent testers (models) found about fifty kinds of bug in release 0.7.0. Each fix has a file `bug-NAME.md` with its cause, test and cost. The README lists what is open, and [changed-checks.md](changed-checks.md#release-080) has every change to a test or a checker.

### Fixes and their costs

| Area | Fixed | Cost |
| --- | --- | --- |
| Inputs that stopped nodes | [catalog changes](bug-catalog-changes-exhaust-members.md), [expiry](bug-exception-expiry-exhausts-members.md), [range bounds](bug-long-range-bound-stops-site.md), [similar keys](bug-similar-keys-stop-json-parsers.md), [large reads](bug-large-reads-exhaust-site-node.md), [a checkpoint without room](bug-incremental-checkpoint-fills-disk.md) | Up to 0.1 µs for each parsed write. An incremental checkpoint needs three times its size free |
| Stale answers | [a cut member](bug-stale-member-reports-fleet-state.md), [a recall's CSN](bug-latest-read-omits-recall.md) | A read index for each such request, which fails while the group cannot commit |
| Final refusals | [forwarded writes](bug-forwarded-write-refused-but-committed.md), [linked writes](bug-linked-write-passes-refused-predecessor.md) | More `outcome_unknown`. Command version 5 |
| Wrong records | [hints](bug-wrong-value-spreads-through-hints.md), [repairs](bug-repair-copies-diverged-peer.md) | The members read each cold record twice. At first that about doubled the heal time of the storm on five machines. With [the second execution](bug-wrong-hinted-result-is-installed.md), **it is [two thirds longer](storm-0.8.md#with-the-second-execution)** than with 0.7.0 |
| Witnesses | [commits without them](bug-commits-without-witnesses.md), [outdated files](bug-outdated-topology-drops-witnesses.md), [a restore's wait for sites](bug-restore-misses-site-positions.md), [a witness that fails during a restore](bug-damaged-witness-fails-restore.md) | No verdict and no `latest` read while two are down, until an admin suspends the protection |
| Restores | [repeated restores](bug-repeated-restore-loses-commits.md), [the drill](bug-drill-passes-where-restore-refuses.md), [the schedule](bug-schedule-destroys-good-backups.md), [branches](bug-restore-confuses-override-branches.md) | An empty backup or archive directory needs an admin's file |
| Gaps | [replaced disks](bug-gap-loses-write-of-replaced-disks.md), [revocations](bug-gap-omits-unseen-revocation.md) (also [after a second restore](bug-second-restore-unblocks-revocation.md)), [deletions](bug-gap-omits-deleted-lifting.md), [causes](bug-gap-drops-cause-of-rejection.md), [details](bug-gap-loses-rejection-details.md), [amended verdicts](bug-amended-verdict-truncates-run.md), [an override's generation](bug-unseen-override-generation-is-reused.md) (also [beside a backup](bug-override-waits-for-backup.md)) | A new site disk copies up to 2 GiB from its peers. After an override, no write until two witnesses or the backup directory answer |
| The feed log in backups | [a damaged one](bug-damaged-feed-costs-store.md), [the check of free space](bug-backup-space-check-omits-feed.md) | A transfer from a member with a damaged feed log starts again. A refused backup creates a checkpoint first |
| Orders and cursors after a restore | [expired verdicts](bug-gap-reorders-expired-writes.md), [feed cursors](bug-restore-expires-feed-cursor.md), [an ended gap](bug-ended-gap-refuses-imports.md), [a damaged witness](bug-damaged-witness-stays-full.md), [links to witnesses](bug-witness-link-faults.md), [an override without a backup directory](bug-unseen-override-generation-is-reused.md) | A site node logs CSNs, in up to 128 MiB. A backup holds the retained log. After such an override, no commit until most sites connect |
| Witnesses after a loss or a revocation | [`protected` with a hole](bug-protected-state-hides-hole.md), [a revoked certificate in a restore](bug-restore-trusts-revoked-witness.md#a-revoked-certificate), [most false omissions](bug-returning-witness-shows-false-omission.md) | One optional field in the gate. `OxbowUnprotected` fires until the early backup |
| An older command | [a stack trace after `finalize`](bug-older-command-prints-stack-trace.md) | None. The command of 0.7.0 still prints it |
| Slow paths to the witnesses | [the leader stayed](bug-leader-keeps-slow-witness-path.md) | A drain that congests the leader's path can cause an election every five minutes |
| Conflicts | [a refused scan](bug-refused-scan-commits-later.md), [a mistyped one](bug-refused-call-stops-reads.md), [a lagging node](bug-conflict-binds-after-read.md), [a resend's choice](bug-resend-names-another-choice.md), [its observations](bug-resend-observes-again.md) | Write format 6. A client that sends no `attempt` can get `deferred` at a cut site |
| Freight | [recalls](bug-recalled-pallet-leaves-unlisted.md), [their audit](bug-recall-audit-is-incomplete.md), [titles](bug-pallet-has-two-titles.md), [reverts](bug-revert-ignores-later-writes.md), [attributes](bug-late-attributes-overwrite.md) | Program format 7, one more record for each pallet, and ids that are unique in the fleet. The speed is not measured |
| Procedures | [a revert's race](bug-revert-misses-concurrent-writes.md), [deferred picks](bug-deferred-write-takes-later-holding.md), [computed keys](bug-inferred-choice-is-missed.md), [rankings](bug-ranking-call-is-rejected.md), kept choices that [overwrote a record](bug-kept-choice-overwrites-record.md), [mixed two](bug-pinned-variable-mixes-records.md) or [miscounted](bug-kept-choice-stores-wrong-count.md), [returns](bug-return-replaces-corrected-receipt.md), [early receipts](bug-shipment-within-partition.md), [expiry at a new owner](bug-expiry-needs-right-of-site.md), [index names](bug-computed-index-name-is-unchecked.md), [unlisted partitions](bug-import-denies-unlisted-partition.md), [hot records](bug-explanation-omits-sites-of-hot-record.md), [dock days](bug-full-dock-day-import.md), [titles in transit](bug-audit-misses-titles-in-transit.md), [imported receipts](bug-import-drops-needed-receipt.md) | Reverts take a final pass, and keep one more record for each that they change. An expiry waits for a new owner's seal. The speed is not measured |
| Devices | [older nodes](bug-older-node-costs-write.md), [tokens](bug-unverified-token-acts-as-worker.md), [restarts](bug-restart-loses-monotonic-reads.md), [clocks](bug-clock-correction-ages-write.md), [failed scans](bug-device-hides-failed-scans.md), [signed scans](bug-signed-scans-stranded-or-overtaken.md) | One sync in each read that changes the token. An outbox reserves three to four times its size |
| Revoked tokens and nodes | [a revoked token's scans](bug-revoked-token-scans-commit.md), [a stolen disk's key](bug-stolen-node-passes-revocation.md), [a lost first reply](bug-delivered-rejection-not-listed.md), [erased copies](bug-browser-erase-leaves-records.md) | A credential id with each write in an outbox. A node's revocation voids the outstanding proofs of accept times. A browser's copy is encrypted |
| The remainders of tokens and imports | [a revoked node's pending writes](bug-stolen-node-passes-revocation.md), [many outboxes](bug-many-outboxes-exceed-token-limit.md), [a row with a column's name](bug-data-row-is-refused-as-header.md) | Revoking a member lists its replica set's backlog. A resend does not cover the marks beyond 6 KiB. A title that is spelled like column names can pass for rows, if it has eleven unbroken lines or an empty table |
| Choices and import claims | [values of hidden records](bug-kept-choice-uses-hidden-records.md) and [of other reads](bug-kept-choice-alters-other-reads.md), [a withheld choice and a recall](bug-withheld-choice-waives-recall.md), [a wrong clock](bug-clock-expires-import-claims.md) | More calls that rank a range need `choose`. A claim of a pallet that is accepted without `attempt` while a peer is down stays `deferred` until its verdict |
| A conflict on a full device disk | [was reported although it was not stored](bug-unstored-conflict-is-reported.md) | One more request, and `deferred` in place of the conflict |
| A resend's conflict | [committed through another site](bug-conflict-of-resend-commits.md) | After a change of token and an unanswered attempt, a cut site reports no conflict and no choice |
| A hedged conflict | [reported as `deferred`, and not listed](bug-client-deferred-conflict-is-not-listed.md) | One more round trip for a conflict or a choice after an unanswered attempt |
| Tools | [the mirror's cursor](bug-mirror-cursor-outlives-table.md), [freezing](bug-mirror-prevents-freezing.md), [its exits](bug-mirror-stops-in-ordinary-databases.md), [bulk loads](bug-bulk-import-reads-differently.md), [repeated calls](bug-import-ledger-is-local.md), [upgrade checks](bug-upgrade-checks-miss-old-nodes.md), [built-in names](bug-built-in-hides-stored-procedure.md) | Three commits for each 1,000 imported calls, and a record of each call for 7 days |
| Replay | [catalog changes](bug-catalog-change-stalls-drain.md), [stock](counter-runs.md), [uploads after a restore](bug-upload-waits-for-replay-after-restore.md), [a healed split](bug-split-heal-stalls-writes.md), [resends](bug-resent-write-waits-for-rebase.md) | A cut site traces its writes on counters. View checkpoints have version 6. More `single_disk` answers after a split |
| Rebases | [after a snapshot](bug-rebase-reads-every-key.md) | 1 MiB of hashes for a large snapshot or a full queue |
| Renewed tokens and the dashboard | [signed scans at a site of 0.7.0](bug-renewal-strands-signed-scans.md), [Retry of an invalid call](bug-invalid-call-offers-retry.md), ["Drains in"](bug-drain-estimate-ends-early.md) | One more claim in a signing key's certificate |
| A peer site on a thin uplink | [copies, statuses and false moves](bug-peer-site-starves-uplink.md) | While a slow uplink is busy, peer sites see only each other's committed writes |
| Thin uplinks | [copies for a peer site](bug-copies-fill-thin-uplink.md) | The two recorded seeds pass in 120 and 155 s, against a limit of 180 |
| Imports and admin writes | [simultaneous imports](bug-simultaneous-imports-share-calls.md), [reruns](bug-import-resend-observes-again.md), [calls after a gap](bug-gap-hides-imported-calls.md), [elections](bug-admin-write-fails-during-election.md) | Up to three more commits for each import. A rerun waits for the site of its first run, and an import of calls for the nodes that a gap report misses |
| One member's faults | [wrong results in hints](bug-wrong-hinted-result-is-installed.md), [wrong frames](bug-diverged-member-feeds-sites.md), [frames withheld in an upgrade](bug-upgraded-member-withholds-frames.md) | Two members execute each backlog write, which took 20% more CPU time and an 18% longer heal on one machine. A frame waits for a second member's execution |
| Damage | [the end of a log](bug-damage-passes-for-old-disk.md), [a torn truncation](bug-torn-truncation-passes-for-damage.md), [the pace of digests](bug-divergence-is-found-late.md) | 20 more bytes in each synced write, and no sync. A site node with over 10 GiB causes more digest reads at the members |
| Traffic that stalled the fleet | [duplicates and range reads](bug-duplicates-are-not-charged.md), [costly blocks](bug-costly-block-is-logged-repeatedly.md), [reads that wait for a flush](bug-log-read-has-no-deadline.md) | Command version 5. Such backlogs share the costly lane, and drain without hints |
| A site's latency | [lists of verdicts](bug-verdict-list-blocks-the-loop.md), [sessions in a long drain](bug-session-refresh-blocks-the-loop.md), [a node with a slow path](bug-slow-node-keeps-uplink.md), [a slower uplink's snapshot](bug-slower-uplink-replaces-snapshot.md) | A large reply takes two thread switches. A slow uplink carries twice as many trials |
| Caveats of the manual | [a site's feed](bug-fleet-feed-ignores-changed-rights.md), [`get` and recalls](bug-get-omits-recall.md), local copies [after a restore](bug-restore-resets-local-copies.md) and [from headquarters](bug-local-copy-goes-back-at-site.md) | Any change of a site's catalog record expires its cursors of the fleet's feed |
| Reads at a paused member | [`latest` reads](bug-latest-read-waits-for-paused-member.md) | One more idle link for each site node that sends queries |
| A slow site node | [the test of a recall](bug-recall-scan-stalls-site.md), [forwarded writes](bug-forwarded-write-loops-on-scope.md), [reads during a merge](bug-tail-merge-refuses-reads.md) (in part) | About 15 more bytes in each block within a site |
| Failed members | [a refused leader](bug-member-refuses-reinstated-leader.md), [pauses and slow leaders](member-failover.md) | A leader that pauses for 0.6 s loses its term, once in 30 s at most. A member that is cut from its leader for 20 s causes an election |

`bench upgrade --sites 3 --rate 30 --late-writes 3000` from 0.7.0 checked 42,148 writes without a violation, before the testers' last fixes.

A new tester then attacked each group of fixes. They found about thirty more bugs, most of them caused by a fix, and fixed or listed each. Further testers then attacked the changes for speed and the later fixes, and checked a record of clients' requests against the promises. The fixes of their own last finds have had no attack.

[The whole fleet](fleet-warehouse.md#release-080) ran before the second execution of hints. A slow leader was measured only on one machine.

### Leads

- `torture --restores 10 --sites 3 --seed 137310318117537` did not finish on three saturated cores. Twice a site node on an old disk, with over 10,000 tentative writes, was not ready within 120 s, after two or three exact restores. On twelve cores of its own, at f1f6d023 with one changed constant, it made all ten restores, and **failed**: recalls at two sites had no verdict after 180 s, and a depot had 222 units fewer than expected (`AtMostOnce`). It was stopped after 11 minutes, before the history was checked. [The members had diverged](bug-prefetched-absence-hides-run.md) and lost their quorum, so the depot's 265 unpicked holds could not all expire. That probably explains the units, but was not checked. The recalls had failed before that. With that fix, at 65bb6fb0 on 32 idle cores, the seed made all ten restores without a divergence. Every recall got its verdict, and the history of 156,571 writes passed. Its one violation was [the check of a poor uplink](bug-peer-site-starves-uplink.md). Why the recalls had no verdict on twelve cores is unknown.
- A disjoint tail of 4,000,000 writes takes [26 to 29 times the CPU time](counter-runs.md#still-open-a-disjoint-tail-of-4000000) of 400,000, and its view is up to 17 s stale. No test shows it.
- Two costly backlogs [delay other sites' verdicts by up to 0.62 s](bug-duplicates-are-not-charged.md#measurements), where the target is 0.5 s. That delay has no test: neither was profiled, so no count is known that could stand for wall time.
- On saturated cores, two upgraded members of a mixed group each stayed unready for 90 s. A member of 0.8.0 ignores the hints of 0.7.0.
- A crash within a checkpoint and a member without io_uring have no test. Three halts of a process left a staged checkpoint, which the next start deleted. `TableReadsTest` and `HintTest` pass in a build without io_uring.
- A paused follower delayed live verdicts by [1.8 s on five machines](storm-0.8.md#with-the-second-execution), where the target is 1.5 s. The cause was not traced, and no test shows it.
- At c23000dc, `torture --sites 3 --restores 10` passes its recorded seed, but **fails** with the seeds 910001 and 910002, on 16 cores each. In both, the recalls at two sites had no verdict after 180 s. The cause is unknown, and no test shows it.
- By reading, a fleet without any usable backup still reports `protected`.
- On overloaded cores, duplicates with results of 60 KB in batches at headquarters stalled verdicts for 7 s, and writes of 1,000 records under 20 indexes delayed another site's by 3.5 s. Peer sites had not drained 22,000 costly calls after four minutes. None was repeated on idle cores.
- Most of these fixes have directed tests, but no trigger in the random seeds or in `torture`.

## Earlier finds of the simulator and of reviews

A seed reproduces its failure at the parent of the commit that fixed it. Bugs that a module's own tests found are in that module's entry.

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `simulate`, seeds 813 and 1734, and 7 more of the first 2,400 | A site never converged | One node had commits that its peers could get only by snapshot. It stopped applying frames because its queue of unpublished prefixes was full, the queue waited for a second disk, and the peers waited for a snapshot at a CSN beyond the queue. | A full queue collapses into one prefix while a snapshot is awaited. |
| `simulate`, seed 8912, 1 of 10,000 | `ConsistentView`: a read showed a session's later writes without an earlier one | A lagging node deferred the first write of a batch, the reply was lost, and the token named only committed writes, so the read did not wait. | A read waits for any deferred write of its session, not only one that the token names. |
| Review of the trust model | A site node could send `put_site` as an admin | The commit group trusts the role in a site's write. | Only commit nodes accept catalog changes. |
| Code review; `LargeEffectsTest` | One block could exhaust the heap of all five members, again at every replay | A write may read 16 MiB and write 4 MiB, and nothing bounded the sum over a command. | Each command carries a memory budget. The writes beyond it are sent again; a split entry's executed writes are then duplicates. |
| Code review; `LargeEffectsTest` | A site could stop each commit member in turn | A frame ends only at a generation's boundary, and one above the 64 MiB message limit broke an invariant of the sender. | The subscriber gets a snapshot in place of a frame above `feed.max_frame_bytes`. |
| Code review; `LocalDiskTest`, `CommitServiceTest` | A backup or restore deleted the subdirectory `scratch` of the directory that it was given, and a backup to `backup` in the data directory was deleted as it finished | Temporary directories had names that users choose too. | They are `oxbow.scratch` and `oxbow.checkpoint`. |
| Code review; `ExpiredVerdictsTest` | A verdict stream whose verdicts had all expired queried the commit group in a tight loop | The site returned the empty page without waiting. | It waits for the next verdict. |
| Code review; `ReadApiTest` | One request could close a site node's query link, again and again for 3 s | Two valid session tokens merged into one that the commit node refused as malformed. | The merged token has a limit, well below that of the decoder. |
| Code review; `RejectionIndexTest` | A site predicted success for a write whose required write it knew to be rejected | The index of recent rejections ignored a verdict that a retry had brought from another site. | Such a verdict drops the session from the index. |
| `simulate`, with deleted files | Writes that two disks had acknowledged never got a verdict | One node lost the oldest segment of its tentative log, which passed for a truncation. It uploaded the rest, the committed vector then covered the missing entries, and the peers dropped them. | The log records where it may start. `MissingSegmentTest` lost 32 of 150 writes before. |
| `simulate`, with member replacement | The group stopped for good after `replace-member` had succeeded and the power failed | The new member was promoted with an empty log, because the whole log was shorter than the allowed lag. | Promotion waits until the new member has reached its floor. |
| The same, 4 of about 1,700 seeds | The same, with four of five members up | The commit index is not stored, so the removal looked uncommitted and admission needed four of the six earlier voters. A leader that removed itself never told anyone of the commit. | Members store and report a committed removal. |
| `simulate`, the view oracle, 18 of 300 seeds | `count_stock` was answered as applied and replayed as `count_unobserved` | Adding a virtual effect to an execution dropped its observations. | They are kept. |
| The same, 13 of 300 seeds, and 3 of 1,000 after a first fix | A view ran a write without its predecessor | A lagging peer lacked a predecessor that had committed through another site. Later: a lagging node's deferred copy sorted before the copy that another node had run, and that node's later writes still ran. | The first names a CSN to wait for. For the second, replay defers the successors of any copy that waits. |
| `simulate`, with cloned outboxes, 1 of 300 seeds | A read with the token lacked acknowledged writes | A copy of them waited for the CSN of a later token, which the coverage check ignored. | Such a read waits. |
| `simulate`, with reopened outboxes, 2 of 700 seeds | A final status became tentative | Merging two tokens of eight marks evicted the newest mark. Merging in CSN order was not enough, since both can have one CSN. | Marks are merged by their age. |
| `simulate`, seed 6001773 at commit 0c94d0b9; `SiteRecoveryTest` | `SessionGuarantees`: a second recovery ran a session's writes after their successors. None was lost or ran twice | Some nodes had missed the first recovery, so their copies were postponed to its generation. The same replay step already held that generation's writes, and ran them first. | A step holds the writes of one generation. |
| Reading that fix; `SiteRecoveryTest` | A second recovery ran a reservation before its session's receipt, and rejected it | Only the receipt had a verdict in the newer generation, and no older copy of it was reported, so nothing postponed the reservation. | A write also moves behind its predecessor's newer copy. [site-recovery.md](site-recovery.md#left-open) has the cases that remain. |

Three failures were faults of the test. The workload let a shared reservation draw on one site's own partition, so another site's release was rightly
`forbidden`, which the model does not know. And the fault injector could back up a disk after flipping a bit in it, and restore it later (seed 619).
In seed 101710 a commit member caught up 0.8 s after the timeout, because packets queued on a throttled link stayed throttled for 90 s after the fault
had ended. Ending the fault now releases them; the timeout is unchanged.

## Found on real processes

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Independent check | A scanner was told that it picked 5, the verdict said 2, and no exception was listed | Only a merged result travelled with the write, to save bytes. | Every predicted result does. |
| Independent check | Two sites accepted different writes with one id, and the loser's look-up said `committed` | The losing site was sent the winner's verdict. | It is sent a `sequence_reused` rejection. |
| `bench long-tail` | A site node reached 3.5 GB, with 140 MB of live heap | The serial collector grew the old generation toward `-Xmx` without collecting it. Any long-running node would have. | `HeapLimiter` collects when the heap has doubled. |
| Trial of the manual | After a restore, the next restart of a site ran writes again that the restore had lost | The committed vector went back, so committed entries in the last segment of the tentative log counted as tentative. | The old vector is stored before the new history is installed. A repair that salvages such a segment consults it too; no test covers that. |
| `torture`, 30 minutes, seed 221852718759876 | `ExactlyOneVerdict`: a site listed no verdict for the last writes of a scanner that had roamed | They had committed through another site, and the request had no token that said so. | An empty page is confirmed with the commit group. The simulator now asks the same question, and failed on it before the fix. |
| `simulate`, 12 of about 8,000 seeds from 100001 | The same empty page, at a site whose uplink had not reopened yet | The site could not ask, and answered with what it had. | It refuses with `commit_unreachable` if the client is past all that it holds. A run now also has to converge to every site being connected. |
| `simulate`, seed 109752, 1 of 10,000 | A commit node stopped while it served the feed | A flipped bit in the last synced chunks of the feed log, followed by a power loss, passed for a torn tail, and the index still named them. | Recovery empties the feed log if its index reaches past its chunks. |
| `simulate`, seed 109676 at commit bc2a5d4; `RebuildTest` | One bad disk stopped two commit members | A bit flipped in a checkpoint that was being served. Chunk checksums are computed from the damaged file, so the receiver installed it. | The receiver verifies the store's own checksums first, and the sender then verifies its copy ([repair.md](repair.md)). |
| Code review; `RebuildTest` | With 100 kB/s links and 500 kB commands, the group never committed | Heartbeats waited behind a batch for longer than the leader timeout, and each new term sent the batch again. | Arriving bytes of the leader's message count as a heartbeat, and are answered. |
| Code review; `RebuildTest` | The only member of a group set a damaged log aside and went on without its entries | A sole voter is admitted without reports. | It refuses to start, and asks for a backup. |
| `torture`, 30 minutes, seed 105338734317121 | `hq is not ready after 120 s` after a member's disk was emptied | Nothing had been truncated, so the member executed the group's whole history: 50 s at an age of 473 s, 103 s at 805 s. | A member that is far behind fetches a checkpoint if its state is small in comparison. The first threshold, 16,384 entries, was too high for that run; it is 1,024. |
| `torture` logs: three terms within 0.5 s; `ReplicatedLogTest` | With votes that take 600 ms to come back, no leader was ever elected | See [library-review.md](library-review.md#microraft-09). | A voter waits before it campaigns, and a candidate's timeout doubles. |
| Code review; `BackupsTest` | A backup of a damaged store looked valid | Its manifest's checksums were computed from the damaged file. | The store's own checksums are verified first. |
| Code review; `RetentionTest` | The verdicts of a removed replica set never expired | The sweep visited only the sets in the catalog. | It also finds sets in the store. |
| `bench long-tail` on three CPUs; `FailoverDuringDrainTest` | `AlwaysWritable`: four acknowledgements took 15-16 s while 12,000,000 writes drained | A session that changes nodes has writes inserted there, and cannot write until that rebase is published. The rebase also removed 560,000 commits. | With a long tail, insertions get a rebase of their own. That alone left 5 s in the test, because it began with the previous rebase's cleanup; it now starts after that. |
| `simulate`, seed 703480 at commit 67a5fe6, 1 of 10,080 | A site node stopped: `committed state would move back` | The snapshot's link closed after the installation and before the commit log restarted from it, so the node took frames from its old position. | The handoff has a state for that interval, which a closed link does not end. |
| `simulate`, seed 908412 at commit 4ed52f0, 1 of 10,080; `StoreRollbackTest` | `ConsistentView`: a tentative read had a session's later writes and lacked two earlier ones | A flipped bit and a power loss passed for a torn tail, which took the store from CSN 752 back to 495. Both logs had been truncated beyond that, and the node became ready. | A node records its CSN before it deletes a segment, and a start below that CSN is damage. |
| `simulate`, seeds 5120413 and 5120731 at commit 98af2cd6, 2 of 5,000; `ResolvedExceptionsTest` | A site node's list lacked an exception until its restart | The node skipped the CSNs below the first entry that it had seen. But a duplicate of an old write adds its entry under the first copy's CSN. | Such an entry also rewrites a marker record, whose change ends the skipping. |
| `simulate`, seed 5120396 at commit 98af2cd6; `DeliveryTest` | `Convergence`: a scanner that had roamed still had 19 of 181 writes in its outbox 93 s later | Many of them were forbidden at the new site, and each node that had left a batch unanswered had to confirm each refusal. The Java client reset its backoff only after a batch without an error, so most confirmations waited 1 s. The TypeScript client does not wait before a confirmation. | The backoff doubles only while the chain fails at the same write or an earlier one. From the same state, 141 writes took 12 s; they had taken 67 s. |
| `simulate`, seed 6005464 at commit 0c94d0b9; `RebuildTest` | `Convergence`: nothing committed for 30 s, although three of five members reached each other and had a leader | One of the three was downloading a checkpoint from a member that had been cut off. It waited 30 s for that sender to return, and could acknowledge no entry meanwhile. | While the quorum needs the receiver, it waits 3 s, plus the time to repeat its download as before. The tests took 42 s to commit before the fix, with a download of 10 s; their limit is 22 s. |
| `simulate`, seed 6008400 at commit 0c94d0b9, 1 of 10,000; `SessionMarksTest` | `ConsistentView`: a view ran a write whose commit it included | The write committed through another site while no other replica set held its partition, so it left no mark. A site that had a copy then subscribed to the partition. | A partition that another set may write gets marks too. A site that is given both rights after the commit still lacks the mark. |
| `simulate`, seeds 6002505 and 6004011 at commit 0c94d0b9, 2 of 9,500; `RetentionTest` | Verdicts took over a minute on a healthy network, and the simulator ran out of memory | The expiry sweep proposed the same records again while its earlier commands were in flight. Once commits were slow, its 1,000 commands a second kept them slow. | One expiry is in flight at a time. |
