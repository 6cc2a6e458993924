# The history checker and the load driver

All figures are from one 32-core virtual machine that other work kept at a load average of 50 to 110, so they show orders of magnitude.

## Checking tentative reads from outside

**Problem.** A tentative read is a committed prefix plus some sequential run of tentative writes, and a client sees neither which writes nor their order. Searching for
an order is exponential. Checking only invariants (no negative stock) would pass a node that ignores the session token.

**Choice.** The workload gives each of a site's pallets to one session, and gives each session two SKUs that its orders change together. Such records depend on that
session's writes alone, so the only unknown is one prefix length, bounded below by the token and above by what was issued. That makes the check exact and linear, and it
covers 46-49% of reads. An open-loop client needs the same ownership anyway to know a pallet's `from` without waiting for a response.

Deriving the ownership from the history was rejected on paper: it needs a map of every reservation id. The history declares it, and a workload test verifies the declaration.
Tentative values of stock that several sessions write are still checked only against invariants; that case is left to the replay property tests.

**Resending hides loss.** A client that resends from its outbox repairs a lost write before any checker could notice. So it first asks all three nodes for the write,
and backlog writes are not kept in the outbox at all.

## 50 million writes

Two external sorts: by session, to join writes with verdicts, and by CSN, to run the model. Acknowledgements need no sort, since sequences are contiguous.

| Variant | Result |
| --- | --- |
| One thread, runs spilled in the background | 50.1 million writes and 2.3 million reads (synthetic, 300 sites, 1.4 GB file) in 322 s, 0.6 GB live heap |
| Merge and decode on one thread, the model on another | 6 million writes, alternating runs: 29.7, 29.9, 27.5 s against 28.8, 31.8, 29.0 s, for 20% more CPU. Removed |

The guess was that the second variant would gain 1.6 times. Why it did not was not investigated. Running the model per partition is the next thing to try.

## What went wrong in the driver

| Symptom | Cause | Change, and its effect |
| --- | --- | --- |
| Driver lag p99 of 9.8 s while backlogs were built | A timer issued one operation per loop iteration, and the same loop encoded batches of 1,000 | A timer issues everything that is due, and bulk loads have their own loops. Lag p99 was 9 ms in a later, smaller run; the two changes were not measured apart |
| With TLS, cold nodes took up to 15 s per request for 17 s, and 540 reads were abandoned | A 200 ms timeout closed the connection and moved the verdict stream, so every retry added handshakes | Timed-out connections wait for their response, and a stream moves at most twice a second. Same scenario: 5 s for 6 s, no abandoned read. The rest falls in the warm-up |
| None; found by reading | Samples count when they complete, so a site whose verdicts starved for a whole phase had no bad window | Overdue operations are counted when a phase ends |
| `bench snapshot` sent 6 bytes per record | Its pallet ids were consecutive | Random 15-digit ids |

The driver costs about 100 µs of CPU per operation at 6,700 operations/s on one loop, JIT compilation included. A fleet's 60,000 operations/s therefore needs about
6 cores, extrapolated. It runs on ZGC, and reports its own lag beside every latency.

Heal time is detected with one look-up per session and node, not from the verdict streams: delivering 48 million verdicts as JSON would compete with the healing that is being timed.

## Owners, indexes, watches and scheduled calls in torture

The history's model runs only the writes that clients sent, so it cannot follow a scheduled call, and it keeps no predictions. Instead of extending it, each replica set has
a partition with one writer, who can compute every answer (`DepotWriter`). The indexes also cover the main workload's pallets, so the nodes' digests compare their entries.

A run of 100 s on four sites checked 2,033 predictions of site scope, 2,669 look-ups, 5,964 updates of watches and 891 holds, of which 710 expired, and found no violation.
A run of 40 s with four planted bugs caught each:

| Planted bug | Violations |
| --- | --- |
| The scope ignores what pending writes of fleet scope could change | 3 of `OwnedOutcomeStands` |
| A hold expires without waiting for the seal | 5 of `OwnedOutcomeStands` |
| Watches miss one key | Over 1,000 of `ConsistentView` |
| One pallet's old index entries stay | 462 of `ConsistentView` |

## The simulator's faults and checks

1. The seed draws the settings. Most limits are tiny, so truncation, snapshots, tombstone sweeps and verdict expiry happen within seconds.
2. Clients work under faults for 20 s. In every third seed, two sites are peers in one replica set. In every seventh, most writes update one
   stock record, so rebases [shift its counter](../docs/internals/replay.md#counters).
3. In every second seed, one site then stays cut and one more fault stays in place: a blocked disk, a paused leader, two cut members or a cut
   site node. Every other site must return a verdict within 30 s, and so must each of its nodes that reports itself ready.
4. All faults end. The cluster must converge, and every outbox must drain.
5. The history goes to the same `HistoryChecker` as that of real processes.

| Target | Faults |
| --- | --- |
| Links | Cuts of a site or a node, one-way cuts, resets, low bandwidth, and an uplink with one shared queue, from 16 kbit/s and up to a round trip of 10 s. In every eighth seed such an uplink keeps flapping, and a write that needs several periods each way must still commit and return (`ProgressCheck`) |
| Processes | Kills, pauses, slow replay, and power loss, also just after an acknowledgement or a log truncation, and at either end of a checkpoint transfer |
| Disks | Slow, blocked or full disks; failed syncs; empty and rolled-back disks. Every second empty disk of a site node gets a carried copy |
| Files | A flipped bit, a zeroed or unreadable sector, truncation or deletion, in any file |
| Clocks | Jumps of up to an hour, which outlast the faults at site nodes, and a leader whose clock is wrong by 91 to 400 days |
| Witnesses | Seven seeds in eight have them, and one of those adds them under faults. Any number are killed, paused or cut off, or get slow, blocked or full disks; one at a time gets an empty, old or damaged disk. `WitnessAudit` checks `WitnessedBeforeExecution`: a member executes only what two witnesses have synced, unless it marks that as unprotected |
| Operators | Member replacement, the removal and return of a site node, and changes of subscriptions, rights and procedure versions |
| Devices | An outbox that is reopened, restored from a copy, cloned, reset, opened for another principal or carried to another site |
| Exact restores | In odd seeds with witnesses, the whole group is lost up to twice, or replaced while it runs, and restored from any scheduled backup while the other faults go on (`GroupLosses`). No check is told |
| Overrides | In every fourth seed, two members lose power, and an operator overrides the restart rule at a third, which starts a generation (`RestartRuleOverrides`). No check is told |
| Restores | Every fourth seed runs a second cluster, whose commit disks are all destroyed once or twice, under cuts and power losses, with roaming sessions (some of which continue at the restored group), late sites, expiring verdicts and removed site nodes (`RestoreScenario`). Every acknowledged write must take effect once. Every lost verdict that a site held must stay or be listed, and so must a write that runs after a later one of its session. If the admin waits for every node, only a write whose verdict had reached no site may do that |
| Gaps with witnesses | Half of the clusters of the rows above and below have witnesses. Two or three lose their disks with the group, or are down while it goes on committing (`WitnessLosses`) |
| Equivalence | Another fourth runs the ordinary clients and operators on a second cluster, may retire a site, and then restores from a backup or from the archive, once or twice (`RecoveryEquivalence`). It may lose the group again during the resubmission. The write log, records, scheduled calls and exceptions must equal the lost ones, apart from CSNs |
| Beyond the [fault bounds](../docs/reference/guarantees.md#fault-bounds) | Two or three empty disks at one site, or in the commit group |

Beyond the bounds a site may lose writes and the group may stop, but every answer must still be right. A group that stays stopped gets its
disks back, so that the run can end and its verdicts can be checked.

| Class | Role |
| --- | --- |
| `ScannerDevice`, `SimulatedScanner` | A freight application on the Java client's core. Its connections break, some of its requests arrive twice, and some of its writes must follow the tentative writes that it has read. |
| `GatewayClient` | Calls the API without an outbox, so a lost write stays lost. It also makes nodes compact its token, and reuses write ids. |
| `OperationAudit` | Checks that each submitted operation takes effect exactly once, by counting units of stock and without using write ids. |
| `WriteLedger`, `WriteApi` | Check every answer about a write. A refusal needs a true cause, a verdict may not expire early, and a final status stays final for its token. |
| `VerdictAudit` | Checks that each acknowledged write has a verdict, and that a wrong prediction in any reply, or a reused id, is listed. A write that depends only on its own session must be predicted exactly, so a binding rejection of it must be true. |
| `ViewOracle`, `SimulatedObserver` | Run a node's whole tail again on its committed prefix, and compare every value and prediction with the published view and with a read. Each write must run once, after its predecessor, and in every view that has reached the CSN at which a node ran it. |
| `BindingWriter` | Sends contended reservations with a binding conflict to several nodes. None that was answered with a conflict may take effect. |
| `OwnedWriter` | Mixes writes to its site's owned partition with writes to a shared one, and compares each prediction of site scope with its verdict. |
| `ExpiringHolds` | Picks reservations at about their expiry time. Each must end, return its unit at most once, and not expire after a pick that was acknowledged as applied. |
| `ExceptionResolver` | Resolves and reopens exceptions at any node of a replica set. Each list must show the session's acknowledged resolutions. |
| `WatchAudit` | Keeps copies of prefixes from watches that move between nodes. A copy that a page calls current must equal a scan of the same view. |
| `CopyAudit` | Keeps a local copy with the client's core through restarts, other users, other sites and restores. Both layers must equal scans, its CSN must never fall, and only its last reader may see it. |
| `RestoreReader` | Reads at any node throughout a restore. Until its token is forked, it must see each of its writes once. |
| `FleetAudit` | Moves units between partitions, reads all partitions in small pages, and follows the fleet's change feed. Each state must have the sum 0 and equal the model. |
| `ChangeFeedConsumer` | Keeps a copy of a partition from the feeds of random nodes, which must equal the model after every page. |

The oracle skips and counts a view that differs in a write whose required verdict may have expired, since the view may still know that rejection.
It lets a write run twice only if its copy may have been accepted after the verdict expired.

## What checks each promise

`SimulationTest` runs the checks of the [guarantees](../docs/reference/guarantees.md#promises) on the production classes. `oxbow torture` gives the history of real processes to the same `HistoryChecker`.

| Promise | Checked by |
| --- | --- |
| `AlwaysWritable` | Every refusal in the history must have one of the permitted codes. |
| `AcknowledgedWriteSurvives` | Every acknowledged write must get a verdict, also those of a client that never resends. `SegmentLogFaultTest`, `MissingSegmentTest`, `RepairTest` |
| `ExactlyOneVerdict` | All reports of one write must agree, across nodes and snapshots. No verdict may expire early, or turn tentative for a token that has seen it. `RetentionTest` |
| `AtMostOnce` | Scanners retry late, are cloned and roam between sites, and each submitted receipt must count once. `CommitRulesTest`, `DuplicateWriteTest`, `testing/model/write_identity.py` |
| `CommitIsDurable` | A `latest` read must follow every reported verdict. `RestartRuleTest`, `RandomFaultTest`, `RebuildTest`, `EmptyDiskAdmissionTest`, `testing/model/check` |
| `ExactRestore` | The simulator restores under all other faults, and tells no check. `ExactRestoreTest`, `BackupScheduleTest` |
| `SerialExecution` | The checker's own freight model runs the writes again. Without the model, `GoodsCheck` checks that units are conserved, that a pick consumes a reservation that its site can have seen, and that a pallet exists once with one holder. `SerialExecutionTest` |
| `IdenticalPrefix` | Committed reads and final digests are compared with the model. `SnapshotFaultTest`, `RepairTest` |
| `SessionGuarantees` | Each read is compared with what its session wrote and saw before. `LaggingNodeTest`, `LinkedSessionTest` |
| `ConsistentView` | The simulator and the `replay` tests compare views and predictions with undo-all, redo-all. Reads of records that one session writes must match a prefix of its writes. |
| `OwnedOutcomeStands` | In the simulator, each such prediction of a site's only writer is compared with its verdict, while others compete for what it uses. `OwnedPartitionTest` |
| `ChoiceIsKept` | Each verdict of `reserve_oldest_pallet` and `book_next_slot` is compared with its prediction. `ChoiceTest` |
| `QuarantineBinds` | The checker's model knows quarantines, and in the simulator also which recalls each node had applied. `torture` checks the exceptions. `QuarantineTest` |
| `ChangeIsReported` | The same comparison, for every write whose replies all arrived. `ResultChangeTest`, `RetryChangeTest` |
| `Convergence` | Each run ends with every node ready, current and without tentative writes. |
| `LocalCopy` | In the simulator and in `torture`, devices' copies are compared with scans and with their earlier states. `ClientConformanceTest` |
| `SignedDelivery` | Devices change their principal with writes pending, and each delivered write must get a verdict under its signer's name. `torture` also sends altered batches. `SignedWriteTest`, `ClientConformanceTest` |

## What a history shows

`oxbow check DIRECTORY` checks the history files of one run against its own model of the [freight procedures](../docs/reference/freight.md). It sorts on disk (`--temp-dir`), so a long history needs no more memory than a short one.

| Check | Fails when |
| --- | --- |
| `AlwaysWritable` | A valid write is refused for a reason other than load, readiness, disk space or a sequence gap, or waits 15 s while its site has a node up |
| `AcknowledgedWriteSurvives` | All nodes of a site deny holding an acknowledged write, unless it was `single_disk` and a disk was lost. Clients ask before they resend |
| `ExactlyOneVerdict` | An acknowledged write has no verdict or two different ones, or another node of its site cannot return it |
| `AtMostOnce` | A retry gets a second CSN, or a record changed at a CSN that no verdict accounts for |
| `CommitIsDurable` | A write's CSN changes, or two writes share one |
| `SerialExecution` | An outcome, result or reason, or a committed read, differs from the model's run in CSN order, or the goods do not add up |
| `IdenticalPrefix` | A replica's final records of a partition differ from the model's at that CSN |
| `SessionGuarantees` | A read lacks one of the session's writes or is older than an earlier read, or a session commits out of order |
| `ConsistentView` | A tentative read matches no sequential run, as described below |
| `Convergence` | After the faults, a node is not ready, holds tentative writes or lacks a commit |

A history cannot show everything:

- It does not say what a site had observed. Where a rule depends on that, the model accepts any possible verdict. It also ignores the bookkeeping fields of counts and holdings.
- It does not show the tentative order. The checker compares a tentative read exactly only if the record is not marked `tentative`, or if a single session writes it. The latter is about half of all reads. Other records are checked only for negative stock and overlapping bookings.
- It does not show writes-follow-reads, the recency of `latest` reads, or syncs to disk.

The checks of the goods use no model. The final stock must equal what was received and counted, less what was picked. A pallet must exist at most once for each partition that created it.

A history file consists of `OXBH`, a version byte, and a checksummed zstd stream of events. It takes about 28 bytes for each write. A truncated or damaged file is an error.
