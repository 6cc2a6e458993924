# Checks that were relaxed

## Release 0.8.0

| Check | Change | Why |
| --- | --- | --- |
| `ImportAfterGapTest` | Its expected failure is a plain assertion. It waits for the record of the gap's end before it adds the site | The leader stores [that record](bug-ended-gap-refuses-imports.md) up to 2 s after the last node has followed |
| `HintValidationTest.anUnauditedWrongExecutionChangesNoRecord` | A healthy member verifies the hint, where its faulty preparer did. It requires one refuted hint, in place of no unconfirmed one | The old set-up had [two faulty members](bug-wrong-hinted-result-is-installed.md), once a verifier executes |
| `MemberAgreementTest.aHintOnAWrongValueIsReportedAndChangesNoRecord`, `WorkerHandOffTest` | Their hints without a confirmation now have one that confirms no record. `WorkerHandOffTest` no longer requires `commit_unconfirmed_hints` | A hint without a confirmation is ignored, so it would no longer reach the comparison with the member's own records |
| `BlockPreparerTest.aBlockAndItsSuccessorsAwaitItsConfirmation`, `VerifiersTest` | The first needs no cold records, and only its second block's confirmation is late. The second gets the verifier from a callback | Every prepared block now waits, and may get a second verifier |
| `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` | While the site reaches only the stopped member, each node must have the old stock of 1, where the expected failure asked for the new one. It must have the new one after the heal, and no site node may stop. The member's error names the command, not the partition | [No frame of that member](bug-diverged-member-feeds-sites.md) has the right value, and the site reaches no other |
| `PhysicalGoodsTest` | It has moved to the simulator, and runs on nodes. **Stricter** in its checks, but the suite runs **100 seeds** in place of 1,000. A wrong receipt of stock has 40 units in place of 900, and each mistake is reverted once | [On the engine alone](physical-goods.md) it could not see binding conflicts or the plan of a revert. A seed now takes a second |
| `ImportLedgerTest.laterClaimsDeleteExpiredOnes` | The claim expires by the stored index, and not by the next write's accept time. `ImportClaimExpiryTest` checks the 7 days | [The accept time was the bug](bug-clock-expires-import-claims.md) |
| `RestorePlanTest.generationOfAnOverrideThatLeftNoEvidenceIsNotUsedAgain`, an expected failure | Replaced by `UnwitnessedOverrideTest`, which requires that nothing commits while most sites are cut, and that the next restore takes a higher generation | It let three witnesses record the override and then rolled all of them back, in a fleet without `backup_directory`, which no topology with witnesses can be. The new test has the open case itself: no witnesses and no directory |
| `ExpiredOrderTest`, `ExactRestoreTest.fleetCursorContinuesAtEveryMember` | Stricter. Three tests that accepted a listed change require the former order. Both cursors must give their changes at all five members | [The order is kept](bug-gap-reorders-expired-writes.md) and [so are the cursors](bug-restore-expires-feed-cursor.md) |
| `RestartRuleOverrideTest.runningMemberDropsLostCommitsThatItHasNotFlushed` | Its fleet gets a backup directory before the override. The assertions are unchanged | Its witnesses are down and its sites cut, so [nothing else can record the generation](bug-unseen-override-generation-is-reused.md) |
| The simulator's `GroupLosses` | Stricter. The final history must contain every CSN that a lost or replaced member has executed. Seeds with the default protection repeat the restore more often, by a separate random stream. One seed in 16 always has that protection | Only one seed in 32 mixed it with an override and a restore |
| `BlockPreparerTest` | `aLinkGetsNoLookaheadWhileOtherLinksKeepTheGroupBusy` is replaced by `theEarliestLinksAreServedAheadUntilTheirChainsAreLong`. `fewerBlocksArePreparedAtOnceWhileOrderedCommandsWait` expects 5, 4 and 3 preparations at delays of 0, 30 and 250 ms, where it expected 8, 5 and 3 at 0, 25 and 250 ms | The earliest links are now prepared several blocks ahead, and at most five eighths of the threads prepare, so that few sites share the block cache |
| `ScannerDevice.drainOutbox`, in every simulated run | After the faults, it no longer restarts a client whose blocked write names the partition of the site where the device already is. Such a client must now drain without a restart. Seeds, limits and checks are unchanged | [The restarts never ended](bug-simulated-device-restarts-forever.md), and failed seed 7 |
| `TailMergeTest.nodesThatNeverSplit...` and `tokenWithNewWritesOfTwoNodes...`, without concurrent writes | **Looser.** One request may be forwarded before node A has its first block of the other tail. After that none may be, and every answer is checked as before | A node names its view only once it is merging. A trace showed node B with its first block 100 ms before node A, and one read forwarded in between, with the right answer. The old schedule had no request in that window |
| `CounterShifterTest`, `HotKeyDrainTest` | The first required fewer executions than half of the view's replays, and now than half of the textbook view's. The second required 0.5 to 2 replays for each write, and now fewer than 0.5 | A shift now counts once for a [run](counter-runs.md) of up to 64 writes. The limit on `HotKeyDrainTest`'s executions is unchanged |
| `PartlyContendedDrainTest`, `ViewCheckpointTest.drainWithLongRebaseIntervalsTakesNoCheckpoint` | They register an index on the stock. The two tests of a delayed full replay also register a guard | They test the pacing of many replays. An unindexed counter is now shifted in runs, and a revocation replays nothing |
| `PartlyContendedDrainTest.rebaseTakesAllBatchesOfAFullQueue` | **Looser.** The limit on the mean replays is 15,000, and was 12,000 | The index's commit shifts the seeds' timing: their mean is 12,467, with and without the counter runs. Without either, seeds 1 to 6 gave 10,523 and seeds 7 to 12 gave 12,314, so the old limit lay within the spread. The test's bug gave a mean of 22,789 |
| `MemberFailureTest.latestReadAvoidsAPausedMember`, an expected failure | It runs at all three nodes, and also without an open link. **Its timing changed:** after the pause of a leader it waits 30 s, and waited 4 s. The limit of 1 s is unchanged | It paused the next leader too. The group [deposes one leader in 30 s](member-failover.md) early, so that read waited 1.04 s for the election, at any member |
| `PartlyContendedDrainTest`, the two tests of a delayed full replay | They register guards on `pallet/` and `stock/`, in place of one on `loan/`. The assertions are unchanged. `verdictsFlowAfterANewGuard` is a plain test, and a copy with the new guards is expected to fail | A guard now [replays only the writes under its prefix](bug-catalog-change-stalls-drain.md#third-fix) |
| `ArchitectureTest.executionsUseOnly...` | Stricter. Only one method each may call `hasFeatureVersion` and `getAcceptanceKey` | `finalize` no longer replays every write |
| `TailMergeTest` | Stricter: no request may be forwarded, neither before node A merges nor after concurrent writes. The cases that need forwarding now also remove the view from each block, with the same assertions. Two expected failures are plain tests, and a new one has the concurrent writes inside the rebase | [A node now shows its peer's concurrent writes](bug-tail-merge-refuses-reads.md) while the merge waits |
| `ViewOracle` | **Looser.** A copy without a prediction is no absence if an earlier copy of that write is in the view unexecuted. A successor that runs still finds the write absent | Seed 67, at e8ca5f68, accepted a write during a rebase that inserted its session, and then logged it again. The oracle allowed the first copy and reported the second. The seed passes with this change alone |
| `UplinkProgressTest.nodeWithASlowPathLeavesTheUplinkToAPeer` | It no longer kills the slow node to show that the backlog can drain. It requires the drain within the same 60 s, and that the node has left the uplink | That step was the control of an expected failure |
| `VerdictStreamTest.largeListOfVerdictsIsEncodedOnAWorker` | It took the caller of `isUnprotected` for the encoding thread. It now records the thread that iterates over the page last, and also requires that only the main loop calls `isUnprotected` | The fix separates the two |
| `ExpiryRightsTest.expiryDoesNotWriteAPartitionThatAnotherSiteNowOwns` | It required the expiry's rejection. It now requires unchanged stock, a mark and a wait for the owner's seal, and then the returned units. It absorbs the expected failure of the same case | [The rejection was the bug](bug-expiry-needs-right-of-site.md). `ExpiryAtNewOwnerTest` checks that the owner's prediction stands |
| `ArgumentTest.headquartersCannotNameAnUnknownDestination` | Its case of `put_records` is now a test that requires a rejection with the same field | [The check reads records](bug-import-denies-unlisted-partition.md), so it is a verdict and not a refusal |
| `PhysicalGoodsTest` | **Stricter.** It no longer excuses a title that stays in transit after a replaced correction, and its workers also correct a receipt after the pallet has returned | [That bug](bug-return-replaces-corrected-receipt.md) is fixed |
| `HandoverTest`, and the checker's `HandoverModel` | A shipment within a partition also leaves `received_pallet/P`. The test of a returning pallet no longer scans both receipts again. The model has `replaced_ids`, and the new rules for repeated and correcting receipts | The [two](bug-shipment-within-partition.md) [fixes](bug-return-replaces-corrected-receipt.md) change those rules |
| The tester's script of the reused generation | It runs `confirm-gap` if the restore reports a gap. Its check of the CSNs is unchanged | The restore now detects that gap, and headquarters refuses writes until it is confirmed |
| `OneWriteSessionGapTest.writeThatNoNodeHoldsIsListed` | It drops the messages that copy retained writes. Its assertions are unchanged | It lost its write by replacing the disks, which now keeps the write |
| `GapLossTest` | Its two expected failures moved. That of the replaced disks is in `ReplacedDiskGapTest`, which waits for `has_uncopied_writes` in place of 3 s. That of the revocation is `RevocationInGapTest`, which runs the admin's commands on real processes | It asked the commit group, which cannot know that revocation. The evidence is in the key directory |
| The history checker's `SerialExecution` | It accepts the rejection `forbidden` of a write whose first attempt the driver sent to a site that may not write its partition, and does not run that write. Any other `forbidden` is still a violation (`ForbiddenAttemptTest`) | Such a scan [now gets a verdict](bug-refused-scan-is-not-listed.md), and the model has no rights. `torture` failed whenever a carried outbox had unsent scans |
| `WitnessedVerdictTest.backlogDrainsAtPaceOfSlowWitnessesWithoutTimeout` | Its text is unchanged, but `commit_witness_timeouts` now counts a second without progress, and not a lag of a second. That is weaker: the drain's lag had reached 1,002 ms | A lag no longer costs protection, and [`waiting` was false](bug-commits-without-witnesses.md) while verdicts flowed |
| The testers' scripts that commit without witnesses | They run `admin suspend-protection` after the cut. The script of the silent loss now requires that the default gives no verdict. Those of the outdated topology and of the reinstated leader let that leader resign, and keep their final assertions | [The group waits by default](bug-commits-without-witnesses.md) |
| `WitnessGateTest`, `WitnessedVerdictTest`, `UnwitnessedCommitTest`, `ExactRestoreTest`, `RestartRuleOverrideTest`, `WitnessDeploymentTest` | A test that commits without witnesses first runs `suspend-protection`. Where one expected a verdict after 1 s, it now requires that there is none. `pauseOfLeaderIsNoTimeout` pauses all members for 1.4 s, since the limit is now fixed at 1 s | [The group waits by default](bug-commits-without-witnesses.md) |
| The simulator's `WitnessAudit` | The seeds that drew a timeout now draw an operator who suspends protection. Execution without witnesses is a violation in every seed until that operator has acted. It is allowed, with the mark, while witnesses are being added, which the synchronous seeds did not allow | Adding witnesses stops nothing, and no setting makes it wait |
| `HintValidationTest`'s three audits, and `SuppliedValuesTest`'s two | They expected the auditor to stop, or counted its samples. They now require a reported difference and the records of a member without hints, or that the value is not passed on. `aMemberThatAuditsEveryRecordUsesNone` passes the capacity 0, which that setting now means | The auditor may be the healthy member |
| The hints of `HintValidationTest`, `ProvisionalPassTest` and `WorkerHandOffTest`, and the simulator's `HintFaults` | The tests also deliver confirmations, and `HintFaults` disturbs the new messages. A seed fails on any `commit_peer_differences`. Seeds keep their settings, but their message schedules change | A hint needs a second reader |
| `AdmissionTest.earlyBacklogsEndLongBeforeLaterOnes` | The later backlogs start 500 ms after the first twenty. The limits are unchanged, and it runs three seeds in place of one | It took the order of its list for the order of arrival, which a site whose link is being moved misses. Confirmations changed the schedule of seed 7. The code before them failed the seeds 8 to 11 too |
| `AdmissionTest.leaderShedsItsSitesInAStorm` | **Looser in time.** The leader must have fewer than three uploads before 40% of any backlog has committed, which takes about 3.5 s, and not at 2 s. It runs four seeds in place of one, and counts a moving site as the leader's | The last move raced with the 2 s. Of the seeds 7 to 18, two failed before confirmations (8 and 10) and two with them (7 and 10) |
| `torture`'s `ProgressProbe` | Half of the outages of two or three witnesses get `suspend-protection` and keep the limit of 10 s. In the others the probe pauses | Verdicts then wait by design |
| `PredictionCheck` | After a `deferred` reply to a selecting call, it checks `changed` as after a lost reply: the reported prediction must differ from the verdict, but need not be one that a reply had | The node may have [withheld](bug-resend-names-another-choice.md) a logged choice |
| `SimulatedScanner`, the benchmarks' `ApiMessages`, and `torture`'s `DepotWriter`, `RevertChecks` and `TotalChecks` | They send `"on_predicted_conflict": "submit"`. `indexes.py` sends `"attempt": "first"`. `DepotWriter` and a second `BindingWriter` add writes with the default | They keep their workload under the [new default](bug-refused-scan-commits-later.md) |
| `WriteApiTest`, and the planted bug `binding-conflict-on-a-lagging-view` | `after_conflict` is refused with `submit`, where it was refused without `reject`. The planted bug disables the new condition | The default binds |
| The script `choice_of_resend_not_kept` | The other worker sends `"attempt": "first"`, and the resend's reply may be `deferred` if a read with its token is served | Both predictions were a condition of its setup |
| `SessionTokenTest.droppingReadGuaranteesKeepsTheVerdictSequence` | The expected token also has the dropped CSN | [The fix](bug-conflict-binds-after-read.md) |
| `OwnedWriter` | Its writer of recalled pallets no longer compares a prediction that preceded the loss of two or three of its site's disks at once. The other writer, and all later predictions, are checked as before | Seeds 6100000552 and 6100000727 of 0.7.0 ([journal](bug-lost-write-fails-owned-check.md)) |
| The checker's freight model | It has the new rules: one title in the fleet, `received_pallet/`, a corrected receipt, the titles on other legs, retained recalls and `attributes_changed`. It follows a site's verdict for a duplicate and for `attributes_changed`, since a history has neither owners nor observations. `retained_restrictions` is an opaque field | The procedures changed. `PhysicalGoodsTest` checks these cases without the store's rules |
| `PalletTest.moveToAnotherPartitionNeverOverwritesOrDuplicates`, `ImportRuleTest.oldExportDoesNotDuplicateAMovedPallet` | The first stores its second pallet directly. The second also expects `duplicate_pallet` | Both created one id in two partitions |
| `PartlyContendedDrainTest.rebaseTakesAllBatchesOfAFullQueue` | The same bounds apply to the mean of seeds 1 to 6, where they applied to seed 1 | The limit of 12,000 lay within the spread of single seeds. Seeds 1 to 6 gave 10,484, 7,609, 8,461, 12,666, 11,507 and 11,291 before the new freight pack, and 13,348, 9,234, 10,842, 8,461, 12,274 and 10,802 with it |
| `CatchUpCostTest.memberWithAShortLogRedirectsToOneThatHasIt` | The site cannot reach the member with the long log until its first redirection | With the new freight pack, the seed's site needed no redirection |
| `LoadedStoreTest` | Its reference writes run without audits | A bulk load runs none |
| The scripts that repeat `revert --after`, and that revert the change of an early pallet | Their site first waits for the write of headquarters | A predicted conflict now binds, so their set-up failed at a site that lagged |
| `RevertTest.readRecords` | It ignores the records `undo~SKU` | A revert must leave a trace for pending counts |
| The freight pack's `UpgradeTest` | It finalizes to feature version 3 | The pack needs program format 7 |
| The benchmarks' pallet ids, except in the warehouse shape | They start with the partition's initial and number, and are up to 4 bytes longer | The id ranges of two partitions could overlap, which is now a duplicate |
| `CallSchedulerTest.callOvertakesTheCostlyCallsOfAnotherSite` | Both sites' calls are due in the same millisecond. Those of headquarters are still issued first | The costly ones were due 1 ms earlier. With one more procedure to register, a walk read the clock at exactly that millisecond, so the other calls were rightly not due yet |
| `ScannerDevice` | It carries a device to the site of a blocked write's partition only if that is a site's. Any other blocked write must resolve where the device is | A delivered write is now blocked at other sites, also in `global`. Seed 3 sent the device to a site of that name, and threw |
| `SimulationTest`, `OperationAudit`, `WriteLedger` and the checker's `StockModel` | In every fifth seed, scanners also submit a receipt of 0 units. Only that call may be refused as `invalid`, and if it was queued its verdict must be that rejection. The test requires `refused_operations`, which it had dropped for a time, and the new `rejected_invalid_calls`. The draws have their own stream, but the added writes change those seeds' schedules | A scan that is carried to a site without the right is no longer refused on the device, but blocked until the device returns. So none of 69 seeds had a refusal |
| `ViewOracle` and `ReferenceRun` | The reference run counts a refused call as rejected once the view does, so a write that requires it is rejected there too | No seed had a refused call. With them, seeds 8, 23 and 33 reported `dependency_rejected`, which is the verdict that such a write gets |
| `ProgressCheck` | Stricter. It takes the large write's CSN from the ledger only after the answer `expired` | Any reply without a verdict had sufficed, which its reader had noted |
| `HelloTest`, `LinkTest`, `UpgradeProgressTest` | They expect link protocol 8 and feature version 3. `LinkTest` also requires that a finalized fleet refuses protocol 7 | The release's versions |
| `WitnessLosses` | It also empties a last witness that the restore refuses, and restores again | A gap restore used to ignore a witness that it could not use |
| `ExactRestoreTest.backupOfLostCommitsIsRefusedBeforeAnyClaim` | It confirms the gap before it expects the refusal | [Until then the backup's commits are taken](bug-repeated-restore-loses-commits.md), which `RestorePlanTest` checks |
| `ExactRestoreTest.archiveLeadsFromABackupToTheWitnessesLogAndAcrossRestores`, and the mode `BACKUP` of `RecoveryEquivalence` | They move the archive away during the restore that must do without it | A restore now reads the configured archive without `--archive` |
| `DeviceScenarios.queuedCallsRunAnOpenVersionOrAreListed`, `JavaClientTest.oversizedHeadersDiscardNoWrite` | The calls are submitted with the worker's own token. A stopped proxy keeps them in the outbox, or only their request has the oversized token | They relied on [a forged or unreadable token](bug-unverified-token-acts-as-worker.md) |
| `CopyScenarios.copyDropsRejectedAndDeletedRecordsAfterARestartAtAnotherNode` | The offline restart reuses its token | A new token reads no copy before a node has verified it |
| `session.test.ts` | The count of syncs starts after the token's verification. A resend is compared without `attempt` and `on_predicted_conflict` | One sync for each new token, and the fields of [one send](bug-device-hides-failed-scans.md) |
| `check-example.ts` | The second scanner has its own browser profile | A device has one session name |
| `WriteIdentityTest.restartRemembersWhichWritesWereNeverSent` | The refusal is `invalid`, not `forbidden` | A resumed, forbidden write now waits for its own site, which `QueuedWriteTest` checks |
| `QueuedWriteTest.acknowledgedWriteIsLeftToItsFirstSite` | The scripted site refuses the resend with `on_refusal`, as another site's node does | The node now makes that decision |
| `check-example.ts`, `check-offline-example.ts` | The refused scan has a SKU of 400 characters, and not a quantity of 0. Results and queued scans are expected in words | [The form](bug-scanner-example-misleads.md) now refuses 0, which is checked |
| The simulator's `LargeRecordEditor` | It checks the keys with its prefix, and not all keys from that prefix on | `CostlyBatchSender` writes later keys to the same partition |
| `check-browser-storage.ts` | It searches the whole profile, also for the copy's key, and asserts the result itself | [Fixed](bug-browser-erase-leaves-records.md) |
| The benchmarks' `SiteContext.recordRefusal` | **Looser.** A refusal of `resend_age_ms`, `submitted_with`, `attempt` or `on_predicted_conflict` is not recorded, and does not end the run | An older node refuses them during `bench upgrade`, and the client [resends without them](bug-older-node-costs-write.md) |
| The clients' tests of a clock correction within a process | An unanswered write and a signed batch must have the wall clock's age, where they had to have none. A write that was never sent must still have none | They required [a wrong answer](bug-sleep-hides-resend-age.md) |
| `CommandLineTest`'s simultaneous imports and reruns, and `ImportAfterGapTest` | Expected failures became assertions. The rerun from another machine had to succeed at headquarters. It must now be refused there, and succeed at the first run's site. The stock must still be 2 | [Only that site has the first observations](bug-import-resend-observes-again.md) |
| `BulkImportInputTest.cellThatEqualsTheKeyColumnNameIsData` | The expected failure became `ambiguousHeaderIsRefusedUntilASecondColumnIsNamed`, which requires the refusal | [No rule reads such a file rightly](bug-data-row-is-refused-as-header.md) |
| `LongSessionTokenTest` | Replaced by `ClientSecurityTest.mergesTheTokensOfAThousandPendingSessionsIntoOneThatCoversThem`, which merges as many sessions through a node, requires 8 KiB in place of 16, and checks that each write stays covered. Its marks have stamps | No node since release 0.5.0 issues a pending mark without a stamp, and the [fix](bug-many-outboxes-exceed-token-limit.md) is in the node, not in `merge` |
| `RevocationTimeTest.pendingWriteOfARevokedNodeIsListed`, and the last row in `BulkImportInputTest.cellThatEqualsTheKeyColumnNameIsData` | Stricter. Expected failures became assertions | Fixed |
| `ArchitectureTest`'s methods of `Catalog` | Executions may call `getNodeRevocationCsn` | `CatalogImpact` replays all writes when its record changes |
| The tester's script `prometheus_rules_miss_series` | Its scrape has `honor_labels: true`. Without that, a real Prometheus still renames the gauges' label to `exported_site` | The manual [now requires that setting](bug-alerts-miss-series.md) |
| The clients' tests of a conflict or a choice after an unanswered attempt | They require one more send. With the default policy, the scripted node answers that one `deferred`, where the client had to replace the prediction | [Only the node can list what it withholds](bug-client-deferred-conflict-is-not-listed.md). A conformance case checks the `deferred` and the listing at real nodes |
| `SegmentLogFaultTest`, `MissingSegmentTest`, `DigestPaceTest` | Stricter. Expected failures became assertions, and damage to each of the 17 groups before the last must be found. The first two select the files `*.log`, and the third gives the site node the product's own source | [A log's directory has a marker file](bug-damage-passes-for-old-disk.md), and [a site node estimates its records](bug-divergence-is-found-late.md) |
| `DuplicateBacklogTest` | It counts each command's seeks on the executor loop, in place of its duplicates, with the same limit of 100 | The seeks moved to the workers, as its journal file had foreseen |
| The simulator's `WriteLedger` | A withheld `already_exists` of `create_pallet` may stand for the full reason, if two replica sets had a copy. That is weaker for this one rejection | The audit of titles reads another site's partition, so the copy's site rightly gets no details. A seed reported the two forms as two verdicts |
| `LargeEffectsTest.entryBeyondTheMemoryBudgetCommitsOverSeveralCommands` | It requires six parts after an interrupted first command, in place of six interruptions. Both mean seven commands | A part that fits the budget is not interrupted |

An independent reader (a model) read the client libraries' rows, from `DeviceScenarios` to `SiteContext`. The changes of set-up keep their assertions, and `session.test.ts` still compares the whole call and its ordering fields. `WriteIdentityTest` follows an intended change, which another test checks. `SiteContext` is looser than it needs to be: it also ignores such a refusal by a node of this release, which is left to the conformance tests. An ignored refusal cannot hide a lost write from the final audit. That reader reversed the tests of a clock correction.

### A review of the checks of revoked tokens, erased copies and the scanner page

An independent reader (a model) compared each with its earlier form, by reading.

| Check | Finding |
| --- | --- |
| `LargeRecordEditor` | **The old one was wrong.** It read other clients' later keys as its own. The new one checks every key that it writes |
| `check-browser-storage.ts` | Stricter. It searches all files, and first shows that the search finds the key |
| `check-example.ts`, `check-offline-example.ts` | As strict. A node still refuses one scan, and the results name the same quantities |
| `SiteContext.recordRefusal` | **Looser,** as its first reader found: it would also miss a node of this release that refuses `submitted_with`. `ShiftScenarios` would not |
| `DefaultConflictTest`, `ShiftScenarios` and `check-fleet-view.ts`, which the table lacks | Stricter. Expected failures became assertions, and cases were added |
| `DefaultConflictTest.hedgedConflictAndChoiceAreLeftToTheNodeToWithhold`, `UnansweredAttemptTest` and their TypeScript twins, which the table lacks | As strict. An independent reader (a model) compared them. They still require `deferred` after an unanswered attempt, and now also the resend. The mock gives that `deferred`, so the node's part rests on the simulator's tests |
| `RevocationTimeTest`, which the table lacks | As strict. Its set-up moved into helpers, and cases were added |

### A review of the checks of write acceptance

An independent reader (a model) compared each with its form at 0.7.0, by reading.

| Check | Finding |
| --- | --- |
| `PredictionCheck`, and the bound of `ChangeIsReported` | **Looser, and accepted.** It no longer notices a needless `changed` on a selecting call after a `deferred` reply. A missing `changed` was accepted after such a reply before, and `ChoiceIsKept` skipped it. The old check is wrong now: a look-up shows the withheld prediction, so `changed` must count it. The product could satisfy it only by logging the call without a prediction, which costs its site scope. The new check is wider than its reason, since it also covers a call that was deferred for another one |
| `OwnedWriter` | **Looser, and accepted.** The loss of several disks at once exceeds the fault bounds, and no node then has the first prediction. It also skips a pending write that survived such a loss, but only for the writer of recalled pallets |
| `CallSchedulerTest.callOvertakesTheCostlyCallsOfAnotherSite` | The old one was wrong: calls that a walk finds first may delay later ones by `BATCH_WAIT_MILLIS`. Its assertions are unchanged, and the costly batch is still issued first |
| `BindingWriter`, which the table lacks | Stricter. The writer with `reject` keeps its draws and its check, and the second one also compares each reported slot with its record |
| The workloads that send `submit`, `WriteApiTest`, `SessionTokenTest` | As strict |
| The script `choice_of_resend_not_kept` | As strict as its bug's entry, which allows `deferred`. It also requires the read |
| The planted bug `binding-conflict-on-a-lagging-view` | It still makes the conflict bind, but its reply is now `deferred`. Nobody has shown that a seed catches this form |

An independent reader (a model) judged the checks that the restore's plan changed:

- **Both cases of `ExactRestoreTest`, and `RecoveryEquivalence`:** as strict. They keep their assertions, and only restore the former precondition.
- **`WitnessLosses`:** weaker. Any refusal with one surviving witness now leads to a restore without that witness, where it failed the seed. Some of those refusals are now intended, but the simulator would miss a wrong one. It also ignores the result of the first restore that misses a witness.
- **The script `second_restore_ignores_archive`,** which this table lacks: stricter. Its first restore runs without the archive, and a refusal of the second no longer passes.
- **The script `drill_passes_where_restore_refuses`,** which this table lacks: as strict. It stops writing once the witnesses are full, since verdicts then wait, and now requires that they are.
- **The new tests can fail.** With the plan's rules disabled together, each new case of `RestorePlanTest`, `FencingTest`, `BackupsTest` and `ArchiveTest` failed, apart from the expected failure. Simulated restores had no `backup_directory`, and [now have one](bug-retained-backup-overrides-choice.md).

### A review of the checks of the wait for witnesses

An independent reader (a model) judged these:

- `backlogDrainsAtPaceOfSlowWitnessesWithoutTimeout` had lost its bound, but the product had not become worse. Measured through the status, which is up to 100 ms old, the lag in seeds 1 to 6 was 1,068 to 1,092 ms. In 0.7.0 it was 1,058 to 1,122 ms, and seed 4 timed out there, so the old limit lay within the spread of seeds.
  The test now limits that lag to 1,150 ms, about 70 ms more than the old counter allowed. Without the budget's limit on throughput, it fails with 1,214 ms.
- The other tests and the testers' scripts are as strict as before, or stricter. The script of the outdated topology may now get its verdict from another leader, and `outdatedTopologyLowersNoProtection` covers a group in which all files are outdated.
- `WitnessAudit` is stricter until the first suspension. It is looser only while the former synchronous seeds add witnesses, which is now meant to stop nothing.
- `ProgressProbe` is right to pause, and its limit applies again as soon as the witnesses run.

### A review of the freight checks

An independent reader (a model) compared each with its form at 0.7.0, and ran the first two with planted bugs.

| Check | Finding |
| --- | --- |
| `PartlyContendedDrainTest.rebaseTakesAllBatchesOfAFullQueue` | **The old one was wrong, and the product has not regressed.** Seed 4 exceeded the limit before the change, with 12,666 replays. The mean of the six seeds was 10,336 before it, and 10,523 on a later commit. With [its bug](bug-full-queue-rebases-once-per-batch.md) planted again, the seeds gave 18,871 to 27,576, and the mean 22,789. A mean would not notice one bad seed among six, but that bug shows in each |
| `CatchUpCostTest.memberWithAShortLogRedirectsToOneThatHasIt` | **The old one was wrong, and its replacement was weaker.** The old one failed only its check that a redirection had occurred, at no cost. The replacement passed with a site that ignores the named member, which the old one had caught. It now lets the site reach only hq-1, or only hq-2, until the redirection. Both cases fail with that planted bug |
| The checker's freight model | **Looser for `set_attributes`.** It accepts any `attributes_changed` of a site's call that would change the attributes, so it cannot notice a needless one. It also cannot notice a missing rejection of a site's duplicate. Only the pack's own tests check those. The other rules are as strict |
| `PalletTest`, `ImportRuleTest`, `RevertTest.readRecords`, the pack's `UpgradeTest`, `LoadedStoreTest`, and the two scripts | As strict |
| `QuarantineTest`, which the table lacks | Stricter. An expected failure became an assertion |
| The planted bug `recall-is-waived-for-a-site-that-knew`, which the table lacks | Its text no longer matched `GuardRunner`, and now does. It was not run |

An independent reader (a model) found `HelloTest`, `LinkTest` and `UpgradeProgressTest` as strict or stricter. The fixes of large reads, redundant transfers, incremental checkpoints, reverts that meet damage and the upgrade's checks only added tests.

### A review of the checks of reverts, choices and handovers

An independent reader (a model) compared each with its earlier form.

| Check | Finding |
| --- | --- |
| `ExpiryRightsTest` | As strict. The stock must still be unchanged before the owner's seal |
| `ArgumentTest`, `UnlistedPartitionTest` | They follow an intended change from a refusal to a rejection, and require the same field |
| `HandoverTest`, `PhysicalGoodsTest` | Stricter |
| The checker's `HandoverModel` | As strict, but it restates the pack's rules, so only `PhysicalGoodsTest` can find a mistake in those |
| `FreightStore.runScheduledCalls`, which the table lacks | Its runs have the catalog's write format, as the scheduler's do, and not always format 5. That is more faithful. The pack's tests no longer run an expiry in format 5, such as its rejection at a new owner before `finalize` |
| `LogReadsTest.siteIsNamedAfterThousandsOfSeparateChanges`, which the table lacks | Stricter. A site now changes the record before headquarters' 2,001 commits, and must be named. The expected failure required only headquarters, which the newest segment alone would give |
| `HolderTest`, `LargeDockDayTest`, `OwnedPartitionTest`, `RangeReadLimitsTest`, which the table lacks | Stricter. Expected failures became assertions |
| `RangeReadLimitsTest.onlyTheSelectingVariableIsPinned` | **It required a bug:** [one record's deletion with another's id](bug-pinned-variable-mixes-records.md). The reader made it require a rejection, as `callThatSelectsInTwoVariablesDoesNotMixTwoRecords`. Nobody else has read that change |

### A review of the checks of the mirror and the importers

An independent reader (a model) compared each with its form at 0.7.0.

| Check | Finding |
| --- | --- |
| `ChunkUploaderTest`, `LogReaderTest` and `PostgresServer` | As strict. Code moved into helpers, and no assertion changed. No reproduction script of this area changed |
| The new tests of these fixes | They can fail. With the fixes taken out, all 14 new system test cases failed, apart from the expected failure, which was not run. So did the new cases of `LogReaderTest` and `ChunkUploaderTest`. Two of `ImportLedgerTest`'s three cases failed with a ledger that ignores other imports |
| `BulkImportInputTest.bothImportersFindTheSameRows`, changed by that reader | **Looser.** Its row `503,ID` now follows line 50. The guess that accepted it in line 2 [imported other files wrongly](bug-title-is-taken-for-header.md). The refusal of such a row is an expected failure |

### A review of the checks of confirmed hints

An independent reader (a model) compared each with its earlier form, and measured the two of `AdmissionTest`.

| Check | Finding |
| --- | --- |
| `AdmissionTest.leaderShedsItsSitesInAStorm` | **The old one was wrong, and its replacement was weaker.** In the seeds 7 to 26, the leader was down to three uploads within 1.4 s. The last move came within 1.7 s in 18 seeds, and at 2.5 s in two. By `UploadBalancer`'s costs it is a tie, which needs a follower that prepares 1 MiB in 50 ms. The replacement would have passed at half the pace of moves, so the test now also requires at most three uploads at 2 s. The third upload keeps the looser limit |
| `AdmissionTest.earlyBacklogsEndLongBeforeLaterOnes` | **The old one was wrong, and the new one is as strict.** With the old timing, 18 or 19 of the first twenty were far ahead in the seeds 7 to 10, and the others ran with the late sites. That fits a late arrival, since all 120 start within about the time of one move. With backlogs served in rotation, the new one fails in all three seeds, with about 800 writes against the limit of 333 |
| `SuppliedValuesTest.aMemberThatAuditsEveryRecordUsesNone` | **Its replacement was weaker.** Nothing checked that `pipeline.hint_audit_interval=1` gives the capacity 0. `onlyAMemberThatAuditsEveryHintUsesNoValue` now starts from the setting |
| The audits of `HintValidationTest` and `SuppliedValuesTest` | Stricter on the records, and right not to expect a stop. They no longer check which key and member the report names |
| The delivery of confirmations, `HintFaults` and `RepairTest` | As strict or stricter. In `RepairTest`, which the table lacks, an expected failure became an assertion |

An independent reader (a model) judged the changes of `ScannerDevice` and `SimulationTest`. The first corrects the simulator, and loses no coverage. The second follows an intended change of the clients, but was not as strict. The invalid calls in the table have since brought the counter back.

### A review of the readers' own changes

An independent reader (a model) compared each with its earlier form, by reading.

| Check | Finding |
| --- | --- |
| The three reversed tests of the clients' clocks | **The old ones were wrong, and the new ones are as strict.** A sleep and a correction give a client the same readings, and too small an age shows a write twice, where too large a one only defers it. The new tests bound the age from below, and that of a batch from above too. The Java client keeps the old assertion for a write that was never sent |
| `bothImportersFindTheSameRows` | **The old one was wrong.** It required `id,owner` above `503,ID` to be data, but a title `Year,Sorted by,ID` above `2027,name,id` has that form too. It passed only by the guess from digits. The row after line 50 still checks that both importers agree, and the refusal in line 2 has its own test |
| The limit of 1,150 ms in `backlogDrainsAtPaceOfSlowWitnessesWithoutTimeout` | **Accepted.** The old 1,000 ms was the product's timeout, and a longer lag then ended the protection. Now a lag only delays verdicts, and the manual promises no figure for it. The test keeps both old assertions. The new limit includes up to 100 ms of a stale status, and its reader showed that it catches the fault that it is meant for. Its margin over the measured lags is only 58 ms |
| Two exemptions that `ViewOracle` got in 0.7.0 | **Accepted.** A copy that was logged again may wait only while its predecessor is in the view and has not run, and a write may omit its predecessor only if its binding reason is `conflict_reported`. Neither can hide a wrong value, since the reference run still compares each |
| `RestartRuleOverrideTest.wrongOverrideReusesNoCsnAndTheSiteResubmits`, of 0.7.0 | **Accepted.** It no longer says how a returning member drops the lost write, but requires the stock that shows that it has |

### A review of the checks and limits of gaps

An independent reader (a model) compared each with its earlier form, by reading.

| Check | Finding |
| --- | --- |
| `ExactRestoreTest.founderContinuesEachFleetCursorFromTheBackupOn` | **Wrong.** It required `expired` where `ExactRestore` promises a valid cursor, and asked only the restored member. It is now an [expected failure](bug-restore-expires-feed-cursor.md) for both cases |
| `GapLossTest`'s replaced disks | **Accepted.** The expected stock is the same. The operator must now wait for `has_uncopied_writes`, as the manual says |
| `GapLossTest`'s revocation | **Narrower, and accepted.** A direct call of `revoke` that no site has seen stays unlisted, since no surviving disk has it |
| `OneWriteSessionGapTest` | As strict. Without the dropped copy, no write would be lost |
| The script of the reused generation | As strict. It compares the same CSNs |
| `BackupScheduleTest`, `ExceptionIdentityTest`, `RecoveryEquivalence` | Stricter. The first two assert their former expected failures and more. The third also replaces a site's disks |
| `WithheldRejectionRecoveryTest`, `RestorePlanTest`, `LostCatalogChangesTest` | As strict. Set-up moved into helpers, and one signature changed |

The same reader judged six new entries of [limits.md](limits.md). Four stand: headquarters' lost writes, a repeated recall's listings, a backup from before an undo, and an excluded site's `single_disk`. So does the order of a late site's writes.
A fix is possible for [the order of expired writes](bug-gap-reorders-expired-writes.md) and for [feed cursors](bug-restore-expires-feed-cursor.md), so those two are known issues.

### A review of the checks of logs, imports and invalid calls

An independent reader (a model) compared each with its earlier form, by reading.

| Check | Finding |
| --- | --- |
| `ViewOracle` and `ReferenceRun` | **The old form was wrong, and the new one is as strict.** Only a refused call can count as rejected. The reference takes that fact from the product's runner, so it cannot notice a view that omits such a rejection. It could not before either |
| `StockModel`, `OperationAudit` and `WriteLedger` | As strict. The exemptions match one exact call and the code `invalid`, and the model rejects what it used to apply. They accept a refusal of that call even if it was queued, so only the counter `rejected_invalid_calls` shows that some queued ones get a verdict |
| `ProgressCheck`, `SegmentLogFaultTest`, `MissingSegmentTest`, `DigestPaceTest`, `ImportAfterGapTest` and the simultaneous imports | Stricter |
| `LocalDiskTest.readsRecordsWhileAnotherThreadSyncsAndRollsSegments`, changed by that reader | It required one file after a truncation, and failed with the marker. It now requires exactly one segment and its marker, by name |
| `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload`, changed by that reader. A second reader (a model) accepts it and the row above: it now allows each site node one stop, but adds the site's wrong answer as an expected failure, and requires the repair | **The old one was wrong.** Any stop of a site node failed it, but it passed with [the wrong stock at all three](bug-diverged-member-feeds-sites.md), because no digest reached that record in time. It keeps its assertions on the members. Each site node may now stop once, for that partition, and must end with the right stock |
| `rerunOnAnotherMachineKeepsAReservation` | **Accepted.** It requires the stock that the expected failure did. The refusal at headquarters is the fix, and its cost is recorded |
| `cellThatEqualsTheKeyColumnNameIsData` | **Restored as an expected failure,** with its known issue. The product had not changed, and the argument of two readings covers only a row directly below the header. The other reading of this test's file has no rows. The test of the refusal stays, with a file that is ambiguous |

### A review of the checks of costly backlogs

An independent reader (a model) compared each with its earlier form.

| Check | Finding |
| --- | --- |
| `WriteLedger` | **The old one was wrong, and its replacement was looser than it needed to be.** The audit of titles may read a partition that the copy's site may not. But the exemption also covered the `already_exists` rejections that precede the audit. It no longer applies once such a complete reason is known for that CSN. It would still miss a needless withholding of the audit's reason, or of one whose withheld form arrives first. The code is always compared |
| `DuplicateBacklogTest` | **Its replacement was weaker.** It set no bound on a command's duplicates, although later commands wait for the worker's seeks too. It bounds them again, but at 120: the largest command has 108, which misses the old expected failure's 100 |
| `LargeEffectsTest` | As strict. It still fixes the number of commands, and checks the verdicts |
| `CostlyBatchTest` and `LogReadsTest`, which the table lacks | Stricter. Expected failures became assertions |

### A review of the checks of replays, merges and preparers

An independent reader (a model) compared each with its earlier form, and ran two with planted bugs.

| Check | Finding |
| --- | --- |
| `TailMergeTest` | **Looser, and the exempted request shows a fault.** Forwarding it is correct, but if node A dies then, node B refuses the scanner's reads. That is a new case of [a known issue](bug-tail-merge-refuses-reads.md), and now has an expected failure. The old check passed only by its schedule, and the exemption is limited to one request |
| `ViewCheckpointTest` | As strict. Its assertions are unchanged, and it fails when the checkpointer watches the published prefix in place of the commit log |
| `BlockPreparerTest` | As strict, for an intended change of policy. The new test fails without the limit on a chain. The counts are still exact, and still have three levels |
| `PartlyContendedDrainTest.rebaseTakesAllBatchesOfAFullQueue` | **Looser, for the second time in this release. Accepted.** The limit is still far below the recorded mean of its bug, but a rise of a fifth now passes. The reader did not repeat the measurements |
| `CounterShifterTest`, `HotKeyDrainTest` | They follow the new unit of the count. The first has a larger baseline, and gains a limit on the replays. The second has a lower upper limit |
| The history checker's `forbidden` verdicts | The old check was wrong. The exemption needs the driver's own record of a first attempt at a site without the right, and that exact reason. It allows the rejection and does not require it. The change is in `CommitOrderCheck` |
| `VerdictStreamTest`, `UplinkProgressTest` | Stricter. Expected failures became assertions, with the same workloads and limits |
| `RangeReadLimitsTest.callThatSelectsInTwoVariablesDoesNotMixTwoRecords` | The old test was wrong: no serial execution deletes job c and stores the id d. The new one requires the rejection, and that all three jobs remain |
| `ScannerDevice.drainOutbox` | It corrects the simulator, and the outbox must still drain. No seed now restarts a blocked client at its own site after the faults |

### A review of the limits, the alerts' script and the poor uplink's timeout

An independent reader (a model) judged the [new limits](limits.md#the-review-of-release-080), and these checks.

| Check | Finding |
| --- | --- |
| The script `prometheus_rules_miss_series` | **Accepted.** It passed with a real Prometheus. Only its scrape job differs, and both assertions are unchanged. Its first assertion is now the former control, so it shows that the manual's instruction works, and not that the product changed. `honor_labels` is Prometheus's own setting for gauges that describe another target. A fleet without it still gets `exported_site`, so the changelog now has it as an upgrade step |
| `ProgressCheck`, for [a poor uplink with short tombstones](#the-poor-uplinks-timeout-with-short-tombstones) | **The old one was wrong for that seed, but the new one is looser than it needs to be.** By reading: two seeds in three draw such tombstones, whether or not their site lags. Each staged byte earns at least the time that it took, also if it was staged before. So a site that downloads a needless snapshot, or one snapshot several times, passes if it ends within 780 s. A stall, and a transfer without end, still fail. A stricter form would give the time only to a node that lags when the uplink starts to flap, and for at most two copies of its records |
| `OneWriteSessionTest.namedSessionsLeaveNoRecords...`, changed by that reader | The expected failure asked for [what no design can do](bug-session-records-never-expire.md). It now requires exactly two records for each session, so further growth fails it |

### A review of the checks of second derivations, guards and the goods model

An independent reader (a model) compared each with its earlier form, and planted no bugs.

| Check | Finding |
| --- | --- |
| `HintValidationTest.anUnauditedWrongExecutionChangesNoRecord` | Stricter. The expected failure is an assertion, and the refutation is counted. The old verifier was the faulty member itself |
| `MemberAgreementTest.aHintOnAWrongValueIsReportedAndChangesNoRecord`, `WorkerHandOffTest` | As strict on the records. The second no longer shows by a counter that its unconfirmed half was reached, but it requires that every hint is used |
| `BlockPreparerTest.aBlockAndItsSuccessorsAwaitItsConfirmation`, `VerifiersTest` | As strict, for an intended change of policy |
| `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` | Stricter. No site node may show the wrong stock or stop. The new stock was not attainable while the site reached only the faulty member |
| `SimulationRun`, `HintFaults` and `SimulationTest`, which the table lacks | Stricter. A seed fails on a differing digest or a refuted right hint, and a third of the seeds falsify hints |
| `PartlyContendedDrainTest`, the two tests of a delayed full replay | As strict. The new guards cover the workload's keys, so the whole tail still replays |
| `ArchitectureTest.executionsUseOnly...` | Stricter |
| `RandomHistory`, which the table lacks | Stricter. A rebase with unlisted changes may now read only the keys that changed |
| `ImportLedgerTest.laterClaimsDeleteExpiredOnes` | The old one required the bug. The new one stores the index itself, so only `ImportClaimExpiryTest` checks the duration |
| `PhysicalGoodsTest` | Each seed is stricter, and the shares of goods that must be checked are unchanged. **The suite runs a tenth of the seeds, and tries one revert for each SKU. Accepted:** each of the 22 recorded removals fails by seed 27. The reader did not repeat those runs |

### A review of the checks of orders, cursors, long tokens and hedges

An independent reader (a model) compared each with its earlier form, by reading.

| Check | Finding |
| --- | --- |
| `RestorePlanTest.generationOfAnOverrideThatLeftNoEvidenceIsNotUsedAgain` | The old test was wrong: `Topology` refuses witnesses without a `backup_directory`. `UnwitnessedOverrideTest` requires the pause and the higher generation. On real processes, a write waited while the only site was cut, and committed after the heal |
| `ExpiredOrderTest`, `ExactRestoreTest`, `GroupLosses`, `SimulationTest`'s counters | Stricter. The seeds that now keep the default protection make the same draws, but no longer suspend it |
| `RestartRuleOverrideTest`, `ImportAfterGapTest` | As strict. The first follows an intended wait. The second waits for a record that the product writes by itself, and gains an import at a site |
| `LongSessionTokenTest` | Its replacement is stricter, except for marks without a stamp, which `merge` still cannot shorten. It also requires that every write stays covered |
| `RevocationTimeTest`, `ArchitectureTest` | The first is stricter. The second allows one more method, whose record `CatalogImpact` treats as a change for all writes |
| The clients' tests of a hedged conflict or choice | They follow an intended change. Their scripted node now supplies the `deferred`, so only `conflictThatIsDeferredAfterAHedgeIsListed` shows that a real node withholds. It covers a conflict, and no choice |
| `BulkImportInputTest.headerBelowALongTitleIsNeverImportedAsData` | **It omitted the two titles that the fix imported wrongly.** [The product now refuses them](bug-data-row-is-refused-as-header.md), and `titleWithTheFormOfATableIsNotImported` requires that. The test's own files also run with a title that is spelled like column names, so that they still reach the other conditions |

### A review of the checks of merges, query links and new guards

An independent reader (a model) compared each with its earlier form.

| Check | Finding |
| --- | --- |
| `ViewOracle`'s logged copy of an unexecuted write | **Looser, and the old form was wrong.** It allowed the first copy and reported the second. The exemption needs an unexecuted copy in the same view, and a successor that runs still reports the absence |
| `MemberFailureTest.latestReadAvoidsAPausedMember` | **The old timing was wrong for a limit of 1 s, but the new one dropped a case.** On real processes, the read took 0.67 s at the first leader's pause, and 1.1 s at a second one 23 s later. No test bounded that second read. `latestReadAvoidsLeadersThatArePausedInQuickSuccession` now allows it 1.5 s, half of the query's timeout |
| `TailMergeTest` | Stricter: it exempts no early request. Its cases of forwarding now need blocks without views, which is artificial, but they keep their assertions. Real nodes still forward during a merge |
| `PartlyContendedDrainTest`'s guards | As strict. The guard on `loan/` no longer causes the full replay that the two tests are about, and the new guards do. The expected failure moved to those guards, so the open bug is still shown |
| `ArchitectureTest`'s calls of `Catalog`, `RandomHistory`'s filter | The first is stricter: two methods are allowed for one caller each. The second only follows a signature |

### A review with planted bugs

An independent reader (a model) removed each fix from the product, and ran its tests. Nobody else has read the cases that it added.

| Removed | Finding |
| --- | --- |
| The withholding of frames | **`RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` passed,** since the member stopped before it had a frame to send. A fourth case delays the change digests by 1 s. It fails without the withholding, and passes with it |
| The refusal of a hint whose confirmation is lost | `anUnauditedWrongExecutionChangesNoRecord` had only a refuted hint. It now also runs without a verifier, and that case fails |
| The refusal of a refuted hint | That test and `MemberAgreementTest` fail |
| The reading of records that a verifier has not confirmed | All eight cases of `aHintOnAWrongValueIsReportedAndChangesNoRecord` fail. `WorkerHandOffTest` passes, since its hints are right |
| The handover of a leader with slow paths to the witnesses | Three cases of `WitnessGateTest` fail. One had been an expected failure, and is otherwise unchanged |
| The deferral of a conflict that another token submitted | The new case of `ResentChoiceTest` fails. That fix changed no existing check |

### A review of the exemptions and deleted tests of release 0.7.0

An independent reader (a model) judged those below that had no reader. The exemptions of `ViewOracle`, `WriteApi` and `ProgressCheck`, the further seeds of `SimulationTest`, and `RestartRuleOverrideTest` had one. `WriteApi` and `SimulationTest` are still as loose as that reader found them.

| Check | Which was wrong |
| --- | --- |
| The deleted tests of `--undo`, `authorize-history`, held sites, position notes and the upload horizon | Neither. Their commands and mechanisms are gone. A late site's order is [a limit](limits.md) that two readers have accepted. The reader judged these by their groups, and not one by one |
| The deleted tests of copied retained writes | **The product.** Replaced disks are [fixed](bug-gap-loses-write-of-replaced-disks.md). The reader ported the test of a lone node whose peers return, and it fails: that is [an open bug](bug-gap-loses-write-that-peers-missed.md). A removed node's writes are lost too if the restore uses a backup from before the removal, but the manual's steps include a later one |
| `ExpiredOrderTest`, where it required a listing in place of an order | **The product,** which is [fixed](bug-gap-reorders-expired-writes.md). The tests require the order again |
| `RecoveryOrderTest`, likewise | **The product.** Release 0.6.0 kept the order of a write whose holder lacks its verdict, and that between two gaps. Both are [still only listed](resubmission.md#limits) |
| `RestoreLedger`, which omits a lost verdict that no site held, and the order within a late node's writes | The old check. No surviving disk has such a verdict, and a late node's order is that limit. The write must still take effect once. `RestoreScenario` requires the order if the admin waits for every node |
| `RestoreScenario`, which requires no order in seeds whose verdicts expire | **The product,** and its fix is incomplete. With the strict form, five such seeds passed, and seed 33 found [an open bug](bug-gap-reorders-write-with-listed-copy.md). So the exemption stays |
| `VerdictAudit`, which also reads a replaced group | The old check. A replaced group rightly commits until its witnesses are claimed. The audit could then take a verdict that the restored history lacks, but `GroupLosses` now requires each CSN that a replaced member has executed |
| `ReusedIdTest`, `DuplicateWriteTest`, `RevocationTimeTest` | The old tests. Each required different answers to two requests that a node cannot tell apart, as the bugs' files show. A plain HTTP client that omits `content_hash`, `resend_age_ms` or `observations` still gets the former answer |
| `ScheduledCallTest.pickAtAnIsolatedNodeWithAnOldDiskIsRejectedAndListed` | The old test. The node has the same disk and messages in a run in which it must accept the pick |
| The deleted planted bug `omit-writes-in-flight-from-report` | It is replaced by `omit-writes-in-flight-from-resubmission`. `LostWriteTest` catches that, but **ten restore seeds from 1 to 37 miss it** |
| Three planted bugs whose text no longer matched | They apply again. Seed 2 catches `miss-a-replay` and `no-invalidation-of-contended-keys`. Seeds 2 and 4 miss `recall-replays-no-write`, and no others ran |
| The test of [the abandoned attempt](bug-stale-attempt-replaces-peer-link.md) | The test, which depended on its schedule. `AbandonedAttemptTest` fails without the fix |
| The seeds' other blind spots | They remain. No seed has a recall with a gap, `revoke --since` or two releases, and `ViewOracle` takes the fallback marks from the view |

## Release 0.7.0: the replaced recovery

[Resubmission](resubmission.md) promises less than the former recovery where no witness survives. These tests were carried over with another expectation:

| Check | Change | Reason |
| --- | --- | --- |
| `RestoreTest`, `ArchiveTest`, `CommitServiceTest`, `FleetOperationsTest`, `PostgresMirrorTest` | They confirm the gap, and expect the sites' writes to return | `authorize-history` is gone |
| `RecoveryCommandsTest` | Replaced by `GapCommandsTest` | New commands |
| Three cases of `ExpiredOrderTest`, and two of `RecoveryOrderTest` | They require that a reordered write is listed, where they required its position. The variant with replaced disks is gone | Lost CSNs are only a hint |
| `RecoveryOrderTest`'s expected failure of a node that is not ready | It requires that the node serves once its peers stop | It is a documented rule |
| `SiteRecoveryTest` of the simulator | A rejection of an older generation stands, older copies are listed, a missing CSN is `write_lost`, and a step's bytes are not bounded | One rule for all generations; no staging |
| `SiteRecoveryTest` of the system tests | It compares only the verdicts that had reached the site | The others are `unknown` |
| `RecoveryEnvironmentTest` (record rules, redefined indexes) | A write meets the catalog that the admin has repeated, and a changed verdict is listed | Catalog changes are not replayed at their lost positions |
| `RetiredSiteRecoveryTest`, `RetiredSiteExpiryRecoveryTest`, `RetiredPeerExpiryRecoveryTest` | They repeat the retirement after the confirmation | It is refused before |
| `RecoveryRetentionTest`, `ExceptionIdentityTest.lateSiteBringsBackItsExceptionAndItsRetry` | No disk is replaced before the restore, and nothing waits for the late site | Nothing is copied or held |
| `RecoveryEquivalence` | It draws no undo and no disk replacement, and a retirement only with one restore | The same. A retired site follows no history, so its CSNs stay in the first generation |
| `RestoreLedger` and the checker | They know no abandoned write, and take only the lost verdicts that a site held. No order is required within a late node's writes | Every held write must now take effect |
| The checker's comparison of one write's verdicts | A withheld rejection equals one with the same code and empty details, if its prediction is withheld too | A node withholds both together. It showed with `rejected_before_restore` for a copy that another site had predicted to apply |
| The checker's model of `book_next_slot` | It looks for the booking in the way on the day that the rejection names | A booking that spans midnight may be in the way on its second day only |

These tests were deleted with their mechanism:

| Tests | Reason |
| --- | --- |
| `ArchiveTest`: `undoOfACsnWithoutACommittedWriteIsAnError`; `CutoffExceptionRecoveryTest`: `undoOfARecoveredWriteKeepsTheOtherExceptions`; `ExceptionIdentityTest`: `reopeningSparesAnUnseenResolutionAndCanBeUndone`; `RecoveryEnvironmentTest`: `undoneWriteCannotBeRepeatedBeforeTheRecovery`, `undoneRegistrationKeepsItsVersionNumber`, `undoWaitsForTheIndexThatLaterWritesRead`, `undoneRegistrationKeepsItsVersionNumberThroughFurtherUndos`, `undoOfARecoveredWriteKeepsThePositionOfARepeatedRevocation`; `RecoveryRetentionTest`: `undoKeepsTheSessionOrderOfALateSite`, `undoneWriteOfAnAbsentSiteDoesNotReturnAfterTheRetention`, `undoKeepsTheArchivedOrderOfExpiredWrites`; `RetiredSiteRecoveryTest`: `undoRejectsTheWriteOfASiteThatMissedThePreviousRestore`, `undoneWriteDoesNotReturnFromASiteThatMissesAnotherRecovery`, `undoneWriteDoesNotReturnAtLaterRestores`; `SiteRecoveryTest`: `undoRejectsTheChosenWritesAndRunsAllLaterOnesAgain`; `UndoOfRetirementTest`: `restoreRefusesToUndoARetirement`; `UndoOrderTest` | `--undo` is gone. `admin revert` has its own tests |
| `ExpiredOrderTest`: `abandonedCopyOfALaterCommitKeepsTheOrderOfTwoSites`; `HeadquartersOrderTest`: `waitAfterALaterAuthorizationEndsWithTheLateSite`, `uploadWaitsForALateSiteAfterALaterAuthorization`, `writeWaitsForALateSiteAfterALaterAuthorization`; `RecoveryOrderTest`: `siteThatMissedARecoveryReportsAfterARestoreWithoutOne`; `RecoveryRetentionTest`: `givenUpWriteDoesNotReturnFromALaggingNode`, `givenUpWriteOfASiteThatMissedTheAuthorizationDoesNotReturn`, `writeThatALaterAuthorizationGaveUpDoesNotReturn`, `givenUpWriteThatWasPendingAtTheForkPointDoesNotReturn`, `recoveredWriteThatAMissedAuthorizationKeptIsRecovered`, `absentSiteReportsOnlyTheWritesThatALostAuthorizationKept`, `writesThatAnEarlierReleaseGaveUpDoNotReturn`, `expiredWriteThatAnAuthorizationOfAnEarlierReleaseKeptIsRecovered`, `keptPartOfAnUnmarkedBatchIsRecovered`, `splitBatchOfAnEarlierReleaseIsRecoveredAndListed`, `onlyTheKeptPartOfASplitBatchIsRecovered`, `expiredWriteOfABatchThatAnAuthorizationKeptIsRecovered`, `expiredWriteThatAnAuthorizationKeptIsRecovered`, `recoveredWriteThatWasGivenUpDoesNotReturn`; `RepairRetentionTest`: `writesThatWereGivenUpDoNotReturnAfterARepairOfEveryNode`; `RetiredSiteRecoveryTest`: `restoreThatNoNodeFollowedDoesNotOutlastTheWait`, `writeThatALaterRestoreBroughtBackIsRecoveredFromAnAbsentSite`, `givenUpWriteDoesNotReturnIfTheOtherSitesAreLate`, `givenUpWriteDoesNotReturnWhicheverSiteReportsFirst`, `givenUpWriteDoesNotReturnFromAnAbsentSite`; `SiteRecoveryTest`: `writeThatAnAdminGaveUpDoesNotReturnFromASiteThatMissedThatRestore`, `writesThatAnAdminGaveUpDoNotReturnInALaterRecovery` | `authorize-history` is gone: no write that a site holds is given up |
| `HeadquartersOrderTest`: `unacknowledgedCopyAtALateSiteRunsOnceAndIsListed`, `writeWaitsForAPredecessorWhoseMarkWasEvicted`, `clientOfHeadquartersContinuesMoreSessionsThanItsTokenHasMarks`, `clientOfHeadquartersContinuesAlthoughASiteIsLate`, `writeWaitsForAnEarlierSessionAtALateSite`, `writeWaitsForItsPredecessorAtAHeldSite`, `writeWaitsForItsPredecessorAtALateSite`; `HeldScheduledCallTest`: `callOfASiteThatFollowsRunsAlthoughAnotherIsHeld`, `callOfASiteWithADelayedUploadFollowsItsWrites`, `callOfAHeldSiteThatBecomesDueFollowsItsWrites`, `callThatHadRunFollowsTheHeldWrites`; `RecoveryEnvironmentTest`: `redefinitionOfAnIndexWaitsForAHeldWrite`; `RecoveryOrderTest`: `heldUploadContinuesOnceTheLateSiteIsGivenUp`, `nodeWithAnEmptyDiskDoesNotReopenACompleteRecovery`, `siteThatIsAddedAfterACompleteRecoveryHoldsNoUpload`, `newWriteAtHeadquartersDoesNotOvertakeASessionThatOnlyALateSiteKnows`, `newWriteAtHeadquartersWaitsForALateSite`, `newWriteAtAnotherSiteDoesNotOvertakeALateSite`, `heldSetFollowsOnceTheMissingNodeOfAnotherSetIsReplaced`, `writeOfAThirdSetWaitsForTheHeldWriteThatItRead`, `roamingSessionKeepsItsOrderAlthoughASiteIsLate`, `heldSetFollowsOnceTheMissingNodeIsReplacedOrGivenUp`, `newWriteDoesNotOvertakeThePredecessorThatOnlyAMissingNodeHolds`, `writeWaitsForThePredecessorThatOnlyAMissingNodeHolds` | No site or write is held for a late site. `LostWriteTest` and `RecoveryOrderTest` require that the late write runs once, and that changed verdicts are listed |
| `BriefPeerOutageTest`: `writeThatCommittedMeanwhileOutlivesTheAcceptingDisk`; `ExpiredOrderTest`: `removedNodesCopyKeepsTheOrder`, `copyOfATentativeSingleDiskWriteKeepsItsOrder`, `singleDiskWriteFollowsATentativeWriteThatItsNodeHadSeen`; `RecoveryRetentionTest`: `singleDiskWritesOutliveTheirDiskOnceAPeerHasReturned`, `writesOutliveTheReplacementOfEveryDisk`; `RemovalDuringCutTest`: `writesOfNodesThatAreRemovedDuringACutAreRecovered`; `RemovedNodeRecoveryTest`: `copyFromAnotherHistoryDoesNotStandForTheCommit`, `copyOfATentativeWriteDoesNotStandForItsCommit`, `removalDoesNotDuplicateRecoveredWrites`, `removalDoesNotDuplicateWritesOfPrunedOrigins`, `remainingNodeIsListedForWritesThatRemovedNodesDropped`, `writesThatTheRemainingNodeMissedAreRecovered`, `writesOutliveTheReplacementOfEveryNode`, `writesThatOnlyTheRemovedNodeAcceptedAreRecovered`; `RepairRetentionTest`: `removedNodeCopiesTheCommittedWritesOfItsRepair`; `RetainedWriteCoverageTest`: `backlogThatANodeAcceptedAloneIsRetainedOnceByItsPeer`, `writesThatWereCopiedWhileTentativeOutliveFurtherReplacements`, `replacedDisksKeepEveryWriteThatFitsTheQuota` | Nodes no longer copy retained writes. A removed node resubmits for itself, which the restore seeds require. A write without a surviving disk is `write_lost` (`LostWriteTest`) |
| `RetiredSiteRecoveryTest`: `positionOfAWriteIsKeptAlthoughTheRetirementIsNotRepeated`, `retiredSiteWaitsForTheSetsThatKeepItsNotes`, `noteOfARetiredSitesWriteOutlivesCutSites`, `positionOfAWriteOutlivesACutSite` | Position notes are gone |
| `RecoveryRetentionTest`: `verdictThatOnlyALostDiskKnewIsListedAsUnknown`; `SiteRecoveryTest`: `verdictOfALaterGenerationDoesNotHideAnUnknownOne`, `writeThatWasUploadedAfterAnOutageIsListedAfterARestart`, `uploadedWriteWithoutAVerdictAtItsSiteIsListedButALaterOneIsNot` | The upload horizon is gone. Open stamps decide what is `unknown` (`LostWriteTest`) |
| `RecoveryOrderTest`: `retiredSiteKeepsItsPositionThroughFurtherRestores`, `lateWriteOfAnOlderGenerationPrecedesItsPostponedSuccessors` | No order is promised between the generations of two gaps |
| `RestoreCheckTest`: `abandonedWriteNeedsNoVerdict`, `lateWritesOfOneReportKeepTheirOrder` | The checker has no abandoned writes, and no order within a late report |
| `CsnEstimatesTest` | CSN estimates are gone |

## Release 0.7.0: hints

| Check | Change | Reason |
| --- | --- | --- |
| Four cases of `BlockPreparerTest` | They count prepared blocks, and compute digests, where they counted and read hints | Their blocks are malformed, and a member no longer decodes a hinted block, so a malformed one gets no hint |
| `BlockPreparerTest.blocksPassWithoutHintsWhileTheDiskStalls` | It also runs the reads that its first ones queue | A block's predicted keys are a batch of their own |

## Release 0.7.0: other changes

| Check | Change | Reason |
| --- | --- | --- |
| `RestoreLedger` | A site that holds a later generation also holds the verdicts up to its fork, so the history gets those too | After an exact restore and then a gap, a site resubmitted an expired rejection that the history lacked (restore seed 53) |
| Tests that revoke a client, and the simulator's `PermissionChanges` | They name the former default | `revoke` has no default for pending writes |
| `ExceptionApiTest`, `CommandLineTest`, `InterfaceFidelityTest` | They pass a digest with a filter, and check the refusal without one | A filter needs a digest |
| `CommandLineTest`'s rerun and `BookingImportTest`'s resumed move | The obstacle appears between the import's check and its first write, through `InterceptingProxy`. The move's error names the day that exists, not its booking | The check now refuses such a file before it sends anything |
| `BookingImportTest`'s files without versions, `ChunkUploaderTest` | They overwrite explicitly | An import only creates by default |
| `CommandLineTest.stopEndsPausedNodesAndStartKeepsData` | Expects 11 processes, not 8 | The cluster has three witnesses |
| `HintTest.lateHintsChangeNoRecord` | It delays every eighth hint | It had relied on its seed for a late hint, and a group's founding write shifted the run |
| `LinkTest.acceptsANodeThatWasAddedToTheTopologyOnline` | The new member speaks protocol 7, and is also refused with 6 | Members refuse the previous protocol from each other |
| `CommitServiceTest.retryWithALowerRoleIsNotRefusedWhileItsFirstCopyIsForwarded` | It delays the forwarded first copy by 200 ms | It had relied on its seed for the retry's look-up to precede that copy's commit. In the other order the retry rightly gets the verdict |
| The simulator's runs under faults | Seven in eight have witnesses and their faults, so every seed draws another run | A new mechanism |
| `SearchTest.cutSiteGetsTheNextPalletIfAnotherTookTheOldest`, the tutorial's run in `JavaClientTest`, `check-warehouse.ts`, `indexes.py` | They expect the rejection of the one call, and unchanged later calls | A call [keeps its choice](choices.md) |
| The checker's models of `reserve_oldest_pallet` and `book_next_slot` | A site's write gets its predicted choice if the model has that free | The same |
| The simulator's `QueueConsumer` | Its checked calls use a copy of the procedure with `reselect`, and the index is registered first | They compare a range read with the order of the keys |
| `CutoffRuleTest.supersededVersionIsRefusedUnlessItIsKeptOpen` | Closing the latest version has tests of its own | It is allowed now |
| `RecoveryEnvironmentTest`'s redefinitions | They drop the index with `force` | A procedure uses it |
| `FreightStore.assertRejected`, `WriteTest` | The first ignores `details.path`, and the second expects version 5 | New fields and formats |
| `UnansweredAttemptTest.sizeRefusalIsFinalAfterAHedgedAttempt`, and the same case in TypeScript | Replaced: a 413 is final for the only attempt, and a write above the protocol's size is never sent. The expected failure is now a test | After an unanswered attempt, only a verdict is final |
| Two cases of `session.test.ts` | They expect one more attempt, with `on_refusal` | A refused write that may be held or has waited is submitted |
| `ClientConformanceTest` | A changed verdict's event also has the prediction. The browser's driver ignores `PersistenceDeniedError` | Headless Chromium always denies persistence, and `check-browser.ts` checks that warning |
| Expected failures in `ReusedIdTest`, `DuplicateWriteTest` and `RevocationTimeTest` | They are ordinary tests, whose client sends `content_hash`, `resend_age_ms` or `observations` | Their journal files show that a node cannot answer rightly without that input |
| The expected failure in `ScheduledCallTest` | It checks that the pick is rejected and listed | [No design passes the former check](bug-expiry-after-disk-rollback.md) |
| `ReadTokenTest.suspendedWriteThatArrivesLateHidesNoFollowerFromItsReader` | The follower has an empty token, and not one with earlier writes | A follower of tentative writes is now suspended from the start, so no reader would see it |
| `WriteApiTest`, `ReadApiTest`, `VerdictStreamTest` | Their expected replies have `content_hash` | It is a new field |
| `HandoverTest.receiptCanPrecedeAShipmentWithinOnePartition`, and the checker's `HandoverModel` | The early receipt is `merged`; the expected failure had asked for `applied` | It changes no pallet until its shipment commits, which a scanner must be able to tell |
| `ImportedPalletTest` | A location of 1.5 gives `invalid_record`, not `evaluation_error` | The rule tests any type with `is_name` |
| `ExpiryRightsTest`'s order of an unknown partition | It is imported with `allow_unknown_partition` | The rule rejects it otherwise |
| The freight pack's `UpgradeTest` | It finalizes the upgrade before it registers the pack, and requires each registration to commit | The pack has program format 6 |
| `check-dashboard.ts`, `check-exception-actions.ts` | A retry's result is expected in words, and a retry after a lost reply shows its outcome. The layout check opens the details | The page showed JSON, and a failure for a retry that had worked |
| `ConfigurationTest.explainsBadFiles` | The refused topology format is 4, not 3 | Format 3 exists |
| The system tests' clusters, the benchmarks and `torture` | They also run three witnesses, unless a test restores without them | That is the default |
| The simulator's runs under faults | An admin also reverts writes, so every seed draws another run | A new mechanism |
| `ResentObservationTest.firstSiteNeedsACredentialThatIsValidThere` | The acknowledged pick now commits. Another pick with the same `observations` gets the `not_holder`. `acknowledgedWriteThatANodeCannotAcceptHasAnUnknownOutcome` resends without the proof | The acknowledgement proves its site |
| `AccessControlTest`'s edited topology | It keeps the cluster's `backup_directory` | A topology with witnesses needs one |
| `ViewOracle` | A copy that was accepted before the CSN that it awaits need not run while its predecessor is in the view and has not run | A retry logs such a copy again with its new prediction and its old CSNs. In seed 33 the retry's node had CSN 3763, the copy named 3610, and a view at 3748 rightly deferred it behind a predecessor that needed 3763 |
| The restores in `FleetOperationsTest`, `PostgresMirrorTest`, the system test `SiteRecoveryTest` and `site_recovery.py` | They pass `--accept-gap`, and `--archive-end` for `--to-csn`, which `ArchiveTest` expects in a message | A restore without witnesses needs consent, and the option has a new name |
| The simulator's runs under faults | All have scheduled backups, and three in eight lose and restore the group. During such a restore, no witness's disk is rolled back, and no member later gets a disk of the lost group | A new mechanism. Only a leader detects a witness's old disk, and a member's would belong to another group |
| `PostgresMirrorTest.mirrorHasEachWriteOnce` | Its cluster has no witnesses | It checks the mirror after lost commits, and with witnesses a restore loses none |
| `torture` | The commit group's faults include a restore, and the witnesses' faults wait for it | A new mechanism, which is exact only while the group has two witnesses |
| `ViewOracle` | A write that was resent as `after_conflict` no longer shows that the view must hold its predecessors | Such a write is rejected with `conflict_reported` in any state, and reads nothing. One seed reported three of them, behind deferred copies, as a view that omits a write. Other conflicts, binding ones included, are checked as before |

`RestoreCheck.repeatsRejection` also accepts a withheld rejection with the lost one's code, since [a site may store only that](bug-repeated-rejection-shows-prediction.md).

| Check | Change | Reason |
| --- | --- | --- |
| `NodeReplacementTest` | Deleted | It tested a refusal that protected the copying of retained writes, which is gone |
| `FleetOperationsTest` | Creates its partition before the first write to it | A write to an unknown partition is rejected |
| `site_recovery.py` | Also wipes the witnesses | It measures a gap |
| `CommandLineTest.procedureRoundTripsThroughShowAndRegister` | Writes to a partition that exists | A write to an unknown partition is rejected |

| Check | Change | Reason |
| --- | --- | --- |
| `RemovalDuringCutTest`, `RestoreScenario` | The removed node keeps running through the restore | Nothing copies its retained writes any more |
| `RecoveryRetentionTest`, `SiteRecoveryTest` | Assert no counts of recovered, missing or unknown writes | Those were fields of the former report |
| `RecoveryEnvironmentTest` | Has no variant in which headquarters' write must wait for a late site | A late site holds nobody up |
| `RestoreTest.writeLogContinues...` | Loses a write of headquarters, not of a site | A site's write is resubmitted |
| `RestoreScenario` | Stricter again: if the admin waits for every node, a write whose verdict a site held may not be listed as late | It had excused the order of every listed write |
| `Verdict.mayHideDetail` | Also accepts `dependency_rejected` that is withheld together with its prediction | That write did not run, so nothing records which partitions its prediction shows, and another replica set gets neither. Seed 100040 carried such a device to another site |
| `SiteRecoveryTest` | Expects a lost range to reach to the restore's start, also after a second gap | [The report forgot a range](bug-gap-report-forgets-range.md) |
| `WitnessRestoreTest` | Compares `exact_through_csn` with the fork point | The report has no unconditional `exact` |

## Release 0.6.0

A model that had written none of the changes read each one. No limit, workload or seed of a fault test was relaxed, and the wait of one directed test was. These checks demand less than before, or something else:

| Check | Change | Reason |
| --- | --- | --- |
| `SiteRecoveryTest.archiveReplaysARecovery`* | The sites have 7 s to follow a recovery, not 5 | In this test some site takes about 5 s, its feed's stall timeout, and did so in release 0.5.0. The old wait left no margin |
| `ClosedVersionRecoveryTest`*, which is new | The recovery may list seal markers as `unknown` | The closing starts a seal round, which is in flight at the second restore |
| `ViewOracle` | It takes from the view whether a promoted copy runs at its own position or as a fallback | The log does not say. It is stricter otherwise: it requires [the promotion](bug-unrunnable-copy-hides-followed-write.md), and exempts no write behind an unrunnable copy |
| `UnrunnableCopyTest`* | Four tests require the write, where they required `session_ahead` | The same bug |
| `RecordDigest`, `FinalAudit` | Records under `defer~` are compared between replicas, and not with the model | They are new, and hold entries of `deferred_writes`, which the model lacks too |
| `CommandVersionTest` | It requires that a command of version 2 leaves no marks. An expected failure had demanded them | Stored commands must keep their effects. `RecoveryRetentionTest.keptPartOfAnUnmarkedBatchIsRecovered` requires [the writes](bug-interrupted-batch-of-old-backup.md) |
| `ChunkerTest` | It requires two chunks for a booking and its day. An expected failure had demanded one | An import's id depends on its chunks. `BookingImportTest` requires [the move](bug-import-cannot-move-booking.md) |
| `ValidationScopeTest` | It requires a 403 with the `field` `records`, and that the delayed attempt is accepted. An expected failure had demanded its refusal | Both clients' tests require that [such a 403 is not final](bug-refusal-depends-on-more-than-scope.md) |
| `CsnEstimatesTest` | An earlier entry of the node's own log must raise an estimate. An expected failure had demanded the opposite | [The cause](bug-late-commit-delays-expired-write.md) was a peer's copy. `ExpiredOrderTest` runs the whole case |
| `RepeatedRequestTest`, `unanswered-attempts.test.ts` | The resolutions that must be repeated now have a `digest` | [One without it is not repeated](bug-late-resolve-undoes-reopening.md), which new tests require |

The reader narrowed or extended those marked with *. The first had waited up to 60 s, the second had allowed any other session's write, and the third had lost its readers without a token.
`RecoveryRetentionTest.givenUpWriteDoesNotReturnFromALaggingNode` keeps its four cases, which now all pass. Its added wait is only in four new ones, and makes the open part of that bug show.

## Release 0.5.0

A model that had written none of the changes read each one. No limit or seed of a fault test was relaxed. The restore seeds draw differently from 0.4.0. These checks demand less than before, or something else:

| Check | Change | Reason |
| --- | --- | --- |
| `RecoveryOrderTest.newWriteAtHeadquartersWaitsForALateSite` | The client of headquarters that continues during the wait now sends its token. Nothing requires that one without a token is served | Without it, that client [looks like a late site's](bug-headquarters-write-overtakes-late-site.md), which must wait |
| `ViewOracle` | A view may hold two copies of a write, if it marks the later one as a fallback. Only one may run, and a marked first copy counts as absent | [Fallbacks](bug-awaiting-copy-hides-followed-write.md). The oracle also fails a view that runs a fallback after its successor, or defers a write which its accepting node ran. The last rule exempted a [bug that release 0.6.0 fixes](bug-unrunnable-copy-hides-followed-write.md): a write behind another node's unrunnable copy |
| `FollowedReadsTest`, `ReadTokenTest`, `LaggingNodeTest` | One test of each requires the write, where it required `session_ahead` or the write's absence | The same. `ReadTokenTest.viewThatNoLongerRunsAWriteDoesNotCoverItsReader` still requires the refusal |
| `RequiredCsnsTest` | Deleted with its class. `FollowedReadsTest.heapDoesNotGrowWithTheResentWrites` counts the live objects of the package `site.replica` instead | It would miss a map whose keys and values have other packages' classes. A count of all classes would include the insertions of each node's last rebase, which stay reachable |
| `ArchiveTest.listReplayedRecords` | It also omits the last restore's record of kept writes | The lost history cannot have it. `RecoveryRetentionTest.onlyTheKeptPartOfASplitBatchIsRecovered` depends on its content |
| `CountTest` | The pack must refuse the retry of an `unobserved` pick, not of every deferred one | [A deferred pick that saw its reservation has a retry](bug-old-exception-has-no-retry.md). `RetryTest` runs both |
| `SequentialWriters` | A roaming session pauses after 20 writes on average, and a new one replaces it, so these sessions are shorter | The paused ones continue at the restored group |

`SimulationTest` failed because none of its ten restore clusters changed a verdict, a path that it requires. They broke no promise. Of the 30 clusters among seeds 1 to 120, nine reach that path.
The test keeps its 40 seeds and all assertions, and adds the ten restore clusters of seeds 41 to 80. It now also requires a view with a fallback. The simulator's tests have a heap of up to 16 GiB, since they had exhausted 8.

Three of the relaxations of 0.4.0 were narrowed:

- A scanner drops its read guarantees only if a site that it has used lost a disk, and a node has refused its first pending write with `session_ahead`. Its last read may fail only in the first case.
- `checkExpiry` measures from the last poll of the commit group that found no verdict.
- The model reproduces `addition_count`, so `RecordDigest` and the checks of reads compare it. `FreightStore.assertRecord` and `CommandLineTest` still ignore it.

## Release 0.4.0

A model that had written none of the changes read each one. It found two that also weakened the seeds with default retention, and three that were wider than their reason. Those five were then narrowed to the forms
marked with *, which it has not read. Every seed draws differently from 0.3.0, so a seed number in the journal holds only for the build of its entry.

| Check | Change | Reason |
| --- | --- | --- |
| `RestoreCheck.repeatsRejection`* | `rejected_before_restore` repeats a lost rejection without the model. `RestoreLedger` requires the write to be older than the retention | The reason expires with the verdict |
| `SequentialWriters`, `RestoreReader`* | The refusal `expired` ends a write that is older than the retention | Restore seeds now let verdicts expire |
| `RestoreCheck`, `SessionOrderCheck` | A write that `authorize-history` gave up needs no verdict. If it is listed as `late_write`, it needs no order | It may return from the tail of any node that lagged (seeds 145 and 9) |
| `WriteLedger`, `WriteApi`* | A write with `writes_follow_reads` may get `session_ahead`. That fails for the first write of a request if the node has just served a read with the same token at once. A later response may be a peer's (seed 21) | The API says so for an uncovered token |
| `ViewOracle`, `ScannerReads`, `OperationAudit`* | After the loss of a site's disk, a scanner drops its read guarantees if a write that follows reads heads its outbox. Its pending writes then need neither their predecessors in a view (seed 6) nor the reads that they follow, and their later predictions need not be exact (seed 55). Its later reads are compared only with the model | Its token may name a lost write |
| `RecordDigest`, `FreightStore.assertRecord`, `CommandLineTest.removeCopySpecificFields` | They ignore `addition_count` | The field is new, and the model lacks it. The replicas' exact digests cover it |
| `CutoffRuleTest`, `FleetChangeTest` | A dead node's block of the seal ends with its removal and revocation, not with the removal alone | A removed node may still upload a pick |
| `ArchiveTest.listReplayedRecords`* | Two comparisons omit the fork vectors of the last restore | The lost history cannot have them |
| `ReusedIdTest` | The expected failure has a narrower scenario | The earlier one now passes, as a test of its own |
| `ProvisionalPassTest` | One set-up has too few units in place of no stock record. No assertion changed | An absent record is now followed by a read of its deletion marker, and the block no longer needed its final pass |
| `Commands.runForError` | It skips an import's progress lines | They depend on the machine's speed |

## Release 0.3.0

Most checks became stricter, as the files `bug-NAME.md` say. A model that had written none of the changes read each one, and accepted these, which demand less or wait for more.

| Check | Change | Reason |
| --- | --- | --- |
| `GoodsCheck.checkIdReuse` | For a write that was sent more than once, `holding_changed` needs a second user of the id to have been issued, not to have run | A resend carries its first observation, so the holding that it saw can commit after it. Seeds 120201 and 130158 had such rejections, and both were right. Release 0.4.0 limits this to resends with observations |
| `ModelResult` | It accepts the reason `conflict_reported` for any conflict | A copy that is sent after a reported conflict is bound without running. Release 0.4.0 requires such a resend in the history; torture sends none |
| `NetworkScenarios` | It no longer counts copies over real sockets | [The count depended on the machine's speed](bug-tests-depend-on-real-time.md). Both clients' unit tests count them, with a lower bound |
| The history checker | For torture's principal with a one-site token, it compares a withheld verdict without its result | Torture had no such principal before |
| `LongRebaseTest` | One set-up waits until the third node has published the commit | Otherwise that node can send the write as tentative, and the test's premise does not hold. No assertion changed |

## Poor uplinks

`BadUplinkTest` allowed three round trips for the handshakes of a period for a while. It allows two again, since the feed and the upload [open together](lossy-uplinks.md).

`TailMergeTest` changed with [the peers' views](bug-tail-merge-refuses-reads.md):

- `nodesThatNeverSplitReadEachOthersWritesDuringTheMerge` required more than five forwarded reads. Its scenario now requires none, and a second one with concurrent writes requires more than five.
- `scannerWhoseFirstNodeDiesReadsDuringTheMerge` found the merge by a forwarded read, and now finds it by the tail's length. It is no longer expected to fail. The variant with concurrent writes is.

## A deferred fallback

`ViewOracle` remembers for each write its nearest predecessor that the view lacks, and did not update that for a fallback that it found deferred. In one seed, a lagging node's copies of writes 197 to 327 sorted before another node's copies of 192 to 327.
The later copies ran in order, as fallbacks. Write 320 is deferred until its verdict at every node, so 321 inherited "lacks 196" from the first copies, although 196 had run before it.
The oracle now also updates a fallback that is promoted in its position. A predecessor that is really absent is still inherited through it. A second model read the change, and found it as strict.

## Moves between members

A site now moves a slow link only to a member that has proved faster ([resumable-fragments.md](resumable-fragments.md)).

- `SlowMemberLinkTest.messagesThatOutlastTheTimeoutArriveIfAllMembersAreSlow` allowed four moves, and now allows none.
- `timeoutOfEarlierMovesDoesNotOutlastAnOutage` counted moves between equally slow members. As `delayOfEarlierTrialsDoesNotOutlastAnOutage`, it counts trials. Its first form passed without the reset that it names, since any outage of 400 s outlasts the delay. It now has a longer upload, and requires exactly three trials before the outage and two after it.
- `ChangeFeedTest.queuedPollsAtACommitNodeAreRefusedWithoutARead` assumed that all 100 polls arrive before the first read ends, which held by chance. It now delays the reads, and asserts the same. A model that did not write it found it as strict.

## Gaps that remain

- After a recovery's wait is abandoned, the product says which writes are late. A session's late writes must keep their order only if no node's report arrived between them, since each report may hold an earlier one.
- A write that `authorize-history` gives up may still run if a node has a copy in its tail. The first form of that check failed on seeds 225 and 237 for this reason. Seed 29 showed that a site which misses an authorization still reported to a recovery from the same backup. [The fix](bug-older-backup-returns-given-up-writes.md) needs a node that followed it to connect in time, which the seeds' waits of 0 to 5 s do not ensure. So `RestoreLedger.recordRestore` still excuses that case, and only directed tests check it.
- A node that loses power before it has noticed its peers' failure keeps its last committed writes alone. The seeds do not excuse that.
- `ViewOracle` takes the fallback marks and the kind of a promotion from the view. It requires a write's predecessor to be earlier in the view, but not to have run. The product also says which copies are unrunnable.
- The seeds compare no order between sessions once verdicts have expired.
- The simulator has no HTTP layer, so `RestoreReader` applies `ForkCheck` itself.
- The pending writes of a scanner that has rightly dropped its read guarantees escape the check of `conflict_reported`.
- About one new seed in 300 failed while the fixes of 0.3.0 were made, so more seeds will probably find more bugs.

## Point reads from table files

- `KeyFilterTest`, `BatchReadsTest` and `StoreFetcherTest.readsConsecutiveIdsOnTheCallingThread` were deleted with their mechanisms. `TableReadsTest` covers their successor.
- The contract test and `RocksStoreFaultTest` now call the store's `getLeadingValues`, which has a byte limit and throws on damage where the snapshot's method ended early.
- `RocksRunTest` reopens its store with other options, since no file gets a whole-file filter any more.

| Check | Change | Reason |
| --- | --- | --- |
| The checker's comparison of one write's verdicts | A rejection that says that a restore lost its details equals a complete one with its code and CSN, also in the serial model. Its CSN must follow a restore, but the report need not list it | [The details return](bug-gap-loses-rejection-details.md) when their site resubmits |
| The commit tests' `ScriptedSite` | It hides the runs that a floor covers | A real site's store does. Expiry no longer sends a deletion for each run |
| `ViewOracle` | It also knows a copy that a retry logged again by its deferred first copy, whose time and CSN it has | In seed 40 both named CSN 435 and awaited 1. The retry's node was at 862, and a view at 449 rightly deferred the copy behind a predecessor that needed 862 |

## The loaded benchmark store

- `PartitionModel.getDigest` covers the records that differ from the initial ones, deletions included. Without initial records, it is the digest that it was.
- `Commands.runForError` also skips a bulk load's progress lines, which depend on the machine's speed.
- `BulkImportTest` compares the loaded state with the imported one apart from one stock record, which the expiry of a reservation that only the load has must create.

## Reverts keep holding ids

- `RevertTest.revertingEveryLaterWriteRestoresTheRecords` now compares `holding_id` too, which it had removed from both sides.
- `HintFaults` also loses, delays, repeats and damages supplied values, and `SimulationTest` requires that some are used and audited.

## A digest before the second backup

- `ExactRestoreTest.olderBackupGivesTheSameLogThroughEarlierRestores` waits for a verdict digest before its second backup. It requires that the replay compares a digest, which held only if one happened to fall between two writes.

## A member that has executed lost commits

`RestartRuleOverrideTest.wrongOverrideReusesNoCsnAndTheSiteResubmits` required each returning member to stop as damaged. One can instead take a full checkpoint before any request shows the conflict, which is as right. The test now accepts both, and still requires the group's records at that member.

## Planted bugs, and set-ups

- `omit-writes-in-flight-from-report` is deleted with the file that it altered, and has no replacement. `miss-a-replay` and `no-invalidation-of-contended-keys` were rewritten for the present `FrameApplier`, and seed 1 catches both, as a model that wrote neither has checked.
- `RetryChangeTest` resets the other site's links, and `RestartRuleOverrideTest` and `VerdictCompactorTest` have other set-ups. Their assertions are as strict.
- `PartitionModel`, `BulkImportTest`, `RevertTest`, `ScheduledRightRecoveryTest` and `RecoveryEnvironmentTest` were read by a model that wrote none of them, and found as strict or stricter.

## Withheld details and a gap's listings

| Check | Before | Now |
| --- | --- | --- |
| `Verdict.mayHideDetail` | It accepted any rejection after a restore whose message said that its details were lost | It does not read the message. `RestoreLedger` marks such a verdict as unreadable only if it is listed as `details_lost`, or another replica set has the details |
| The same | A withheld rejection without records, or `dependency_rejected`, was accepted from any write | `WriteLedger` also requires that the write was sent to two replica sets |
| `RestoreCheck.repeatsRejection` | Any withheld rejection with the lost one's code skipped the model | Only one that `mayHideDetail` accepts |
| `RestoreScenario` | A listing of any kind excused any change of the verdict | `details_lost` excuses only the details, and `unknown` only in seeds whose verdicts expire |
| `RestoreCheck.checkRecovery` | A verdict whose details returned needed a listing | It needs none, since the listing disappears then. The outcome and the code must be equal |

`RestoreLedger.mayLackDetails` needs the details in another set or at a later CSN. Before, a set that lost them excused itself.

`RestoreLedger` still leaves out a lost verdict that no site node held. No surviving disk has it, so no restore could compare it. Its write must take effect once like any other.

`LostCatalogChangesTest` expected a lost finalization to be repeated after the resubmission. It now expects it before, which is [the fix](bug-gap-loses-finalization.md).

## Signed delivery and the offline example

| Check | Change |
| --- | --- |
| `NetworkScenarios.probesASilentNodeBeforeRepeatingAScan` | It passes `/v1/signing-keys` on without counting it, since every opened session now sends that request |
| `check-browser.ts` | It closes and deletes the last opened database that is not `#signing`. Without that filter it would no longer hit the outbox |
| `check-example.ts` | The buttons are now "Sign in" and "Sign out". It waits for the stock line without "may lack", and no longer requires the number and the note to change in one step: the local copy can show a write just before its acknowledgement arrives |
| `SimulatedTransport.toSubmission` | It reads a write's fields from its JSON, so that signed batches take the same path |

## The mirror command, and reads across partitions

- `PostgresMirrorTest` starts `oxbow mirror postgres --tables records,writes` in place of the deleted example, and waits for `oxbow_writes` in place of `oxbow_cursor`. Its assertions are unchanged, and one on the records is added.
- The simulator's `QueueConsumer` also draws `lookup_range`, so four of seven actions are additions, where three of five were. The new `FleetAudit` changes every seed's later draws. The limits of pinned views come from a separate random source, so each seed keeps its other settings: drawn among them, they left no seed of 40 with an incremental checkpoint.
- `torture` has two more shared partitions and one of headquarters, for `TotalChecks`.

## Supplied values

`anAuditFindsAWrongValue` expects the failure when the value arrives, where the audit now runs. The test of their eviction uses an audit interval of 2, since an interval of 1 now uses no supplied value. `CommitNodeSizingTest` has the new heap sizes.

## Pacing and table files

- `UploadBalancerTest` has new rows, since the balancer now weighs a member's pace of preparation. The fixture of `SlowMembersTest` has a lagging flush by default.
- `ArchitectureTest` now lets no class use RocksDB's handles. `CompactionTest` uses the store's options, since the runs' own are deleted.
- The simulator defers a power loss while its harness reads a node's readiness.

## A review of the changes for pacing, supplied values, devices and the mirror

A model that had written none of them compared each with its form at 81877d70, by reading.

| Check | Finding |
| --- | --- |
| `SlowMembersTest` | **Weaker.** Its fixture's lagging flush kept every older case away from the rule for severe delays. The default is now a current flush, and the case of brief, small and common delays runs with both |
| `RestoreCheck`, when details return | Looser, and accepted. The outcome and the code must be equal, and `RestoreLedger` marks a verdict only if it is listed as `details_lost`, or if the last history has its details |
| `check-example.ts` | Looser, and accepted. It allows "1 available (may lack" for a moment, which is true. It still fails if the note stays |
| `UploadBalancerTest` | As strict. Each former row has a successor in the new range of the pace, and one is added |
| `anAuditFindsAWrongValue` | Stricter: the failure must come before the write commits |
| `unusedValuesAreEvictedOldestFirst` | As strict. Only its audit interval changed, and a new test covers the former one |
| `CommitNodeSizingTest`, `LostCatalogChangesTest` | As strict. They compare exact values, which changed with the product |
| `PostgresMirrorTest` | Stricter. No assertion was removed |
| `probesASilentNodeBeforeRepeatingAScan`, `check-browser.ts` | As strict. Each leaves out one request or database that is not its subject |
| `CompactionTest`, `RocksVersionTest` | As strict. One option set and one message changed |
| The deferred power loss | As strict. The crash moves to the node's next own disk operation |
| `siteOnAThinUplinkLeavesAPausedMember` | Stricter. It pauses the member in use, and keeps its limit of 30 s |

## Five gaps that were closed

[planted-bugs.md](planted-bugs.md#five-gaps) shows that each can fail.

| Check | Now |
| --- | --- |
| `ViewOracle` | `ReferenceRun` runs each write that the view has not deferred, with its own overlay and its own rule for `requires`. A write counts as suspended only if it cannot run there, or its site has lost a subscription |
| `ScannerDevice` | It drops its read guarantees, or excuses its last read, only if its token names an entry that has not committed although every tail is empty (`LostEntries`) |
| `RecordDigest` | A record under `defer~` must match its stock record's entry `*`, and name five sites. The model still cannot compute the write ids, which only the replicas are compared by. `RecordDigestTest` replaces one case of `HistoryCheckerTest` |
| `SimulationTest` | It requires a promotion. The new fault `MissedSubscription` makes them, so every seed draws another run |
| `OptimizingCompilerTest` | It is new, and checks a storm of 100,000 writes on nodes with C2 |

`VerdictAudit` now also reads a replaced group that still runs. In seed 4700001029 that group committed writes during the restore, whose verdicts expired before the new group started. The audit reported them as lost, although they were in effect once.

`WriteApi` counts a second, unanswered sending of each write whose node, during the request, gave up on a peer to which it had forwarded a batch. That is looser for those writes only. In seed 4700001109 the peer had predicted `applied`,
and the node then answered the retry with a conflict. The verdict rightly had `changed`, since every copy's prediction counts, but the checker knew of no lost reply. `torture` does not record such sendings.

`ProgressCheck` takes the large write's CSN from the ledger if its verdict may have expired. In seed 4700010027 a peer site had reported the verdict, which had expired when the snapshot arrived, after 129 s. The site must still reach that CSN within the same limit.

`SimulationTest` runs seeds 81 to 200, eight at a time, while a required path has not run. That is looser, since a path may now be rarer. Its first 40 seeds and all its counters stay, and a further seed's violation fails it too.
Of 297 new seeds, 11 resumed a link and 8 detected a gap, so about one change of the product in three would have failed the test by chance.

### A review of the last three changes

A model that had written none of them read f841fde9 and 3685e3d6, and the checks that use their data. It did not run the seeds again.

| Check | Was the old one wrong? | Can the new one hide a fault? |
| --- | --- | --- |
| `WriteApi` | Yes. `ChangeIsReported` counts every copy's prediction, and `acceptSecondCopy` can leave a copy at the peer that the checker did not know of | **Yes, in few writes. Accepted.** For them, `PredictionCheck` accepts a missing `changed` and skips `ChoiceIsKept`, and `GoodsCheck` skips causality, as after any lost reply. An overturned reply must still be listed, and the verdict must still be unique. The excuse is the product's own counter for the whole node, so it also covers concurrent requests that were not forwarded. Nothing limits that counter: a node that gave up on every forward would turn those checks off for its requests during a merge. `TailMergeTest` does require that a forward succeeds |
| `ProgressCheck` | Yes. With a short retention, the verdict may expire within the limit of 180 s, and the check then never learned the CSN | **Slightly. Accepted.** The site must still reach the write's CSN in time, a write without a known verdict still fails, and `recordExpiry` still reports an early expiry. But the fallback follows any reply without a verdict, not only `expired`. Once the retention has passed, it therefore excuses a node that has the CSN but times out or answers `tentative`. Requiring `expired` would be stricter |
| `SimulationTest` | Yes, it failed by chance. The stated rates give about 22% for the link in 40 seeds, and 11% for the gap in the restore clusters of 80 seeds, so 31% together. They now give less than 1% | **No violation, but a loss of coverage. Accepted.** The fixed seeds and the names of the counters are the same. A path that has become as rare as one seed in 100 now passes four times in five, where it passed once in three. The test does not report that it needed further seeds |

## Forwarded writes in a merge

Two tests of `TailMergeTest` reached a forwarded write only through [an early insertion](bug-merge-timeout-ends-a-tick-early.md). Without that bug, each node appends the other's writes, and none is forwarded.

- `tokenWithNewWritesOfTwoNodesIsServedDuringTheMerge` keeps its scenario, which must now forward nothing. A second one starts with concurrent writes at two nodes, and has all the former assertions.
- `writeIsAcceptedOnceAlthoughThePeerThatTookItDoesNotAnswer` starts with those concurrent writes. Its assertions are unchanged.

A model that had not written 15f45c90 reviewed it, and ran both tests with their counters printed. **Both are as strict as before. Accepted.**

- The first keeps every assertion, and its old scenario gains one. The new set-up forwards no write, so only the test's own writes can make the count positive.
- The second still reaches its fault: `site_unanswered_forwards` goes from 0 to 1 at the last write. Neither version asserts that, so both would pass if that write were never forwarded.

## The poor uplink's timeout with short tombstones

`simulate --seed 51` at 40004f98 failed the check of a poor uplink. The seed keeps tombstones for 3.4 s and a log of 4.7 KB, and its site was 85 CSNs behind when the uplink began to flap.
So that site needed all its records twice, about 700 KB each time in chunks of 256 bytes. A trace of the chunks showed no pause while the uplink was up, and no range sent twice within a snapshot. The uplink carries about 1 MB in the check's 180 s, so no node could have passed.

`ProgressCheck` now adds the thinnest uplink's time for the snapshot bytes that the node has staged beyond the large write, up to 600 s. It does so only in seeds whose tombstones expire within the 180 s. A transfer that stalls earns no time. The seed passes with that.

After a reader had found that too loose, the time was limited to a node that lags a member when the uplink starts to flap, and to its next two snapshots. Bytes that one of those stages twice still earn time.
Another independent reader (a model) accepts that by reading: it is never looser than the form before it. It still is wider than its reason, since a lag of one CSN behind any member counts, and a site under load often has that.

## A race in the warehouse scenario

`check-warehouse.ts` failed once in a full run on a loaded machine. One site had the verdict of its shipment, and the test at once claimed that pallet at the other site, which need not have the commit yet. Since conflicts bind by default, the claim was rejected.
With 800 ms of delay at the second site, it failed in the same way. The test now makes a `latest` read there first, and passed with that delay. Its assertions are unchanged.
An independent reader (a model) accepts it by reading. The old test was wrong: the two clients share no token, so nothing promised the second site that commit.
