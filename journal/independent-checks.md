# Independent checks

The simulator and the checker share assumptions with the product. So a separate tester, a model that had not read the source, listed the promises in the requirements and the
manual, drove 14 real nodes through the HTTP API and the command line with TLS on, and checked the recorded history with its own freight model. Its harness is not in this repository.

| Build | Acknowledged writes | Result |
| --- | --- | --- |
| Before 0.1.0, first check | 347,113 | Two defects, both fixed: see [bugs.md](bugs.md#found-on-real-processes) |
| Before 0.1.0, second check | 85,469 | No lost write, changed verdict or divergence |
| `b0313bc` | 1,060,613 | No violation |
| `4ed52f0` | 1,507,268 | No violation. The simulator then found one that this check had missed: seed 908412, a view with a gap after a store went back in time |
| `1b93fa3` | 1,524,419 | No violation |

The last two checks were run by another model, which extended the harness after it had reviewed the changes since `8c4f0a6`.

## The check of `b0313bc`

It had five runs, with 63 kills, 29 emptied disks, 29 cuts, 10 pauses and 10 throttled links, and 15 backlogs of 60,000 contended writes with a fault during the drain.

| Promise | Evidence |
| --- | --- |
| `AlwaysWritable` | 3,199 probes of ready nodes, 900 of them during cuts. The slowest acknowledgement of a session that changed nodes took 5.1 s |
| `AcknowledgedWriteSurvives`, `ExactlyOneVerdict` | Every acknowledged write got a verdict, and 7.2 million reports of them agree |
| `AtMostOnce` | 1,139 writes were acknowledged more than once; 30,440 reads of counters |
| `CommitIsDurable` | Unique CSNs; 1,438 linearizable reads; an old or empty disk formed no majority |
| `SerialExecution` | 1,047,969 verdicts equal the model's |
| `IdenticalPrefix` | 7,178 committed reads and 520 final scans agree in value and version |
| `SessionGuarantees` | 22,639 checks of read-your-writes, 30,440 of monotonic reads, 121,250 of writes-follow-reads |
| `ConsistentView` | 11,544 scans keep the invariants of stock and docks |
| `Convergence` | Five runs of five |

The check found all nine mutations that were planted in its histories. It replaced two probes of the second check, which had expected other than the manual says: a 403 for a release that
touches a foreign partition, and no session token on a 413 for oversized headers.

It did not cover power loss ([power-loss.md](power-loss.md)), damaged disks, clock jumps, backups, the client libraries, or more than three sites.
On the same build, simulator seeds 800,001 to 810,080 passed, with 19.7 million verdicts, 209,000 snapshots, 23,000 leader changes and 2.0 million writes on a lone node.

## The check of `1b93fa3`

Eight runs with new seeds, each run once, four at a time on 16 CPUs: 85 kills, 30 emptied, 7 old and 6 damaged disks, 40 cuts, 30 pauses and 17 throttled links, and 21 backlogs of up to 60,000 contended writes
with a fault during the drain. New in it: old and damaged disks under load, both client libraries, commit caches of 1 MiB and 64 KiB, and the AOT cache in five of the runs.

| Promise | Evidence |
| --- | --- |
| `AlwaysWritable` | 4,534 probes of ready nodes, 1,158 of them during cuts; 5,718 refusals, all permitted. The slowest acknowledgement of a session that changed nodes during a drain took 3.7 s |
| `AcknowledgedWriteSurvives` | Every acknowledged write got a verdict; 1,522,239 of them were never resent |
| `ExactlyOneVerdict` | 10.3 million reports agree, and all 664,899 rejections have a reason |
| `AtMostOnce` | 1,584 writes were acknowledged more than once; 46,747 reads of counters |
| `CommitIsDurable` | 1,524,740 unique CSNs; 2,284 linearizable reads; an old or empty disk formed no majority |
| `SerialExecution` | 1,506,475 verdicts equal the model's |
| `IdenticalPrefix` | 10,799 committed reads and 832 final scans agree in value and version |
| `SessionGuarantees` | 34,567 checks of read-your-writes, 46,747 of monotonic reads, 1,519,308 of monotonic writes, 195,574 of writes-follow-reads |
| `ConsistentView` | 17,278 scans keep the invariants of stock and docks |
| `Convergence` | Eight runs of eight |
| The client libraries | Three Java and three TypeScript sessions got each verdict once and in order; 6,700 reads showed exactly their writes |
| The change feed and the exception list | 3,541 pages; 218,103 changed outcomes listed, and 688,755 unchanged ones not |

All 417 directed checks passed, and all 18 planted mutations were found. Six of those checks put back an old RocksDB store, or deleted the commit log's newest segment, after a truncation. The node reported
damage and repaired itself. They also pass on `4ed52f0`, so they show that the repair works, but only the simulator reproduces the wrong view.

It did not cover power loss, damaged table files, clock jumps, backups, browsers, or more than three sites.

### What the review and a rehearsal found

| Finding | Result |
| --- | --- |
| A TypeScript scanner never exited after `close()`. With `redirect: "error"`, Node.js 20's `fetch` ignores an abort once a garbage collection has run, so the verdict stream stayed open | Fixed in `4ed52f0`. The unit tests had mocked `fetch` |
| An interrupted call of the Java client left its attempts open until the request timeout | Fixed in `7571afe` |
| `cluster start` touched 15 GB of heaps, for about 20 s | Fixed in `e0b3a8a` |
| A truncated or foreign AOT cache, or a changed jar | The node starts without a cache. Truncating the file under running nodes crashed them, which the manual now says |
| A cluster of `8c4f0a6`, killed with a tentative write | Opens with `7108cc7`, and commits it |

The review of the log's lagging sync mark saw that damage can pass for a torn tail, and wrongly accepted it as an older disk. It is one only if all of a node's files go back together; seed 908412 showed that.

## The load driver's failover

The driver of `torture` and of the fleet runs changed after it had reported stalls ([cold-start.md](cold-start.md)). A tester that had not written the change compared it with the Java client and with the old driver.
**Verdict: the old driver was wrong, and the new one is as strict.** It is easier to pass in one way only, which is the way in which a shipped client is: an answer after 200 ms counts.

| Question | Finding |
| --- | --- |
| Are the limits the same? | Yes. The checker, the fault schedule and the workload have no change since `8c4f0a6`. A stall still counts from the session's last progress, and fails at 15 s |
| Does it behave as the clients do? | It keeps silent attempts open, takes the first answer, and uses the clients' own `FailoverTimeout`, one per session |
| Where does it differ? | Towards more load: it retries every 50 ms where the clients back off to 1 s and honour `Retry-After`, and it has no limit of two late attempts per node. After `overloaded` it may wait and ask the same node, as before. Its 10 s apply to an attempt, not to the call |
| Is every answer checked? | The first answer is, and every refusal before it. Replies after the first answer are not, as the old driver's replies after its timeout were not. An attempt that took effect twice would still show in the verdicts and records |
| Can it still fail? | Yes. During `bench steady`, all three nodes of a site were stopped for 17 s without an outage in the history: 29 `AlwaysWritable` violations. Earlier in that run the preferred node alone was stopped for 20 s, and no write waited that long |

A tentative read is now abandoned later, so `unanswered_reads` is not comparable with earlier runs. No check uses that counter, and the read's whole wait counts as latency.

## The check before the second release

A tester that had written none of the code listed the promises again, and drove 14 real nodes through both shipped clients. Its harness is not in this repository. Ten devices call its own procedures and the freight pack's,
with cold fields, indexes, range reads and scheduled calls in backlogs of 4,000 to 60,000 writes. Its own model replays the write log. It found each of five mutations that were planted in a history.

### What it found

Each fault lay between two features that had passed their own tests.

| Found by | Wrong answer | Cause | Fix |
| --- | --- | --- | --- |
| Reading `ConflictComponents` | A member with a hint and one without stored different records and verdicts | A write resolved or checked the exception of an earlier write in its own block. Only the final pass writes exceptions, so the hint said "absent", which was true before the block | A write that uses an exception's key is left out of the hint. `HintValidationTest` |
| 15 of 669 updates of committed watches | A watch at a commit node lacked a record until its next change | The record was deleted and created again within one page. A reply lists deletions apart, and the clients apply them last | A page has only each key's last change. `CommitServiceTest` |
| The first upgrade under load | The member that had taken the backup stopped as damaged, a minute after the upgrade | The others replayed commands of 0.1.0 that it had flushed, and wrote session marks for them. The fixture has one member and one site, so it needs no marks | A command of version 1 writes none. `CommandVersionTest` |
| 16 of 2,081 overturned predictions | A scanner was told "applied", the write was rejected, and no list had it | After a failover two nodes held the write. The copy that committed had predicted the rejection, and the other copy's prediction was ignored. The simulator exempts writes that were sent twice | A duplicate whose prediction differs lists the write. `CommitRulesTest` |
| 2 picks, in the fourth restore | An expiry rejected a pick that the site had acknowledged | The recovery ran the seal markers of the lost history. Their round numbers were those that the new notice waited for, so the seal ended before the site had seen the notice | A marker from before a restore does not count. `CutoffRuleTest` |
| Reading `CommandPass.rewriteSession` | A member that confirmed a provisional pass stored another reason than one that ran a final pass | The rewrite reached a dependency on another session for the first time, and read that session's record as of the command's end | That needs a final pass. `ProvisionalPassTest` |
| 2 exceptions, each retried at two nodes at once | A retry took effect twice | Its check, write and resolution are three writes, and another node's committed between them | The check locks the exception, and a fourth write unlocks it. `ResolvedExceptionsTest` |
| 1 prediction of site scope | A firm `index_not_ready` was later applied | The index's state is not among the keys that decide the scope | Such a rejection has fleet scope. `OwnedPartitionTest` |
| Reading the lock's commit | A pending retry stayed predicted as `retry_running` after the lock's release | A site gives its view the changes of only some internal keys, and the new lock was not among them | It is now. `ResolvedExceptionsTest` |
| 1 counter, in the first undo | A scanner at headquarters had its write 1,253 run after its write 1,834 | It went on writing while the recovery replayed the archive. The manual only asked the operator to stop it | Until the history is authorized, only an admin may write there. `SiteRecoveryTest` |

A retry as one nested call would need no lock, but a nested call cannot observe, so a retried pick would lose its check of the holding. A node that fails within a retry can leave the lock behind, which refuses further retries.

A duplicate's exception takes the verdict's CSN, not the duplicate's. With the duplicate's, a third copy would list the write again, and a supervisor could retry it twice. The cost is that it can appear behind a reader's cursor.

To look for other differences in replay, one member flushed 7,002 commits as 0.1.0, and another replayed them all as this release. They had every built-in procedure of 0.1.0, duplicates, dependencies, revocations and expired verdicts.
All 2,665 rows were then equal byte for byte, apart from 57 that two later expiry steps had deleted.

It left two weaknesses. A binding conflict does not bind a second copy that a failover left at another node; that happened once, and the write was listed. And a reservation whose principal is revoked no longer expires, because a scheduled call needs its principal's rights. The site gets an exception for each.

### The last runs

Sixteen runs with new seeds, two at a time on a saturated machine: twelve on `0c94d0b9` and four on `c237687f`. They had node faults, old and damaged disks, clock jumps, peer sites, a hot key, five restores and two upgrades.

| Promise | Evidence |
| --- | --- |
| `AlwaysWritable` | No write was refused for good, and no outbox kept one. The slowest small submission took 12.1 s. The harness does not limit that time, and its faults include killing a whole site |
| `AcknowledgedWriteSurvives` | 1,575,200 acknowledged writes are in the log. Restores lost 2,487 more that headquarters had accepted, as the manual says |
| `ExactlyOneVerdict`, `CommitIsDurable` | 1,568,047 verdicts equal the log, and 498,959 rejections have a reason; 6,009 linearizable reads; 73,354 lost verdicts came back unchanged or listed |
| `AtMostOnce` | 1,709,843 unique ids, 25,138 scheduled calls and 722 retried exceptions |
| `SerialExecution` | 1,328,582 verdicts equal the model's; 6,979 pallets have one holder |
| `IdenticalPrefix`, `Convergence` | 841 final scans and 71,490 committed reads, watch updates and feed pages |
| `SessionGuarantees` | 18,062 checks of read-your-writes, 201,716 of monotonic reads, 59,499 of monotonic writes |
| `ConsistentView` | 107,522 reads and watch updates keep the accounts' sum |
| `OwnedOutcomeStands` | 155,029 predictions of site scope |
| The upgrade from 0.1.0 | Two runs, in which one site stayed cut off on 0.1.0 with 67,000 tentative writes. 0.1.0 then refused both kinds of data directory, and named the format versions |

The check of `OwnedOutcomeStands` was stricter than the manual, which excepts a restore, and it reported one write in each of two runs with a late report. In both, the recovery ran an earlier copy from a shared
partition into the owned one, with another result. The check now accepts a changed prediction only if the recovery's report lists that write. The second of those histories was checked again with this rule, not run again.

### Changed tests

| Test or check | As strict as before? |
| --- | --- |
| `SnapshotTransferTest`, staged chunks | Yes. The old input now expects the opposite, because frames of another partition no longer supersede the chunks. A new case still demands their deletion |
| `HintTest` | Yes, for what it counts: the count is still exact. It no longer shows that hints arrive in time on a fast network, which is a matter of speed. The other two cases now audit one hint in four, and all compare the members' records |
| `anAuditStopsOnAWrongExecution` | Yes. Only the message changed, and the audit now compares every record |
| `ScriptedSite` after `HistoryUnauthorized` | Yes. It closes the link and asks again, as a site node does, and applies nothing |
| `holding_changed` after a restore | **It was weaker than it needed to be:** the rule was off for every later CSN. Now the id must have two issued writes, of which one may run later or never |
| Session order after a restore | **It was weaker than the manual:** every recovered write was exempt. Now only one that missed the first round after a restore is. A first version took the first round of any restore, and seed 144 showed a write that missed one recovery and was in time for the next |
| `ExpiringHolds` | Yes. It waited for holds that were not due by the leader's clock, which the manual does not promise. Every due or marked hold must still end |
| `ViewOracle`, expired required verdicts | Weaker, with need: a sequential run cannot know an expired rejection. It skips a view only under short retention, for a write outside the ledger that is predicted `dependency_rejected` and whose requirement is not in the view |
| `CompactionTest`, 192 to 320 files | Stricter. The number is how many files must cause no delay, and the test now also demands no stop |
| `HotKeyDrainTest` | Stricter. The bounds on replays are the same, although a shift counts as one. It adds a bound on executions, and checks the stock at each step |
| `LaggingNodeTest` | Stricter. It also checks the refusal's expected sequence |
| `SlowMemberTest` | Stricter. It has three seeds in place of one, and bounds the new checks of forwarding links |
| `FailoverTimeoutTest`, `failover.test.ts` | Yes. They follow the new rule, keep the decay and the cap, and add two cases |
| `reportsChangedPredictionAndVerdictAfterOutage` | Yes. It waits for the state that it assumed, and has the same assertions |
| `UplinkSharingTest` | Stricter: it gained the seed that had failed |
| `SimulatedCluster.limitCache` | Yes. It only lowers caches above 64 MiB, which no simulated run fills, and keeps the small ones |
| `MarkSweepDeadRatio=0` | Yes. The limit is the same, and a collection removes no live object, so a leak still counts |
