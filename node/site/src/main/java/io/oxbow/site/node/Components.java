package io.oxbow.site.node;

import io.oxbow.replay.ScopedView;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PageCheckpoints;
import io.oxbow.replication.digest.DigestAuditor;
import io.oxbow.replication.digest.StoreDigestSource;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.LogTruncator;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.log.UnprotectedMark;
import io.oxbow.site.pacing.PacedExecutor;
import io.oxbow.site.pacing.PacingPolicy;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.FanOut;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerLinks;
import io.oxbow.site.peer.PeerReads;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.QueryLink;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.recovery.CatchUp;
import io.oxbow.site.recovery.CommitOrderCopier;
import io.oxbow.site.recovery.DirectoryOwnership;
import io.oxbow.site.recovery.RetainedCopier;
import io.oxbow.site.recovery.SiteRepair;
import io.oxbow.site.recovery.TailSalvage;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.DiskWatchdog;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SealMarkers;
import io.oxbow.site.replica.SessionTable;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.site.replica.TentativeRunner;
import io.oxbow.site.replica.ViewCheckpointer;
import io.oxbow.site.request.LongPolls;
import io.oxbow.site.request.PredictionWatchers;
import io.oxbow.site.request.RequestWaiters;
import io.oxbow.site.trace.SiteTracer;
import io.oxbow.site.uplink.Uplink;
import io.oxbow.storage.Disk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Recovers the parts of a site node from its disk, and connects them. Owned by the main loop. */
final class Components implements AutoCloseable {
  final EventLoop storeLoop;
  final SiteStorage storage;
  final FrameApplier applier;
  final Replica replica;
  final Membership membership;
  final SealMarkers markers;
  final Durability durability;
  final SnapshotHandoff handoff;
  final PeerLinks peerLinks;
  final FanOut fanOut;
  final Uplink uplink;
  final QueryLink queries;
  final PeerReads peerReads;
  final LongPolls longPolls = new LongPolls();
  final TailSalvage salvage;
  final CatchUp catchUp;
  final RetainedCopier retainedCopier;
  final CommitOrderCopier commitOrderCopier;
  final DiskWatchdog watchdog;
  final PacingPolicy policy;
  final SiteTracer tracer;
  final SiteReadiness readiness;
  final DemandMonitor demand;
  final RequestWaiters waiters;
  final PredictionWatchers watchers = new PredictionWatchers();

  private final PageCache viewPages;
  private final PageCache logIndexPages;

  /** The parts call {@code requestRound} after each event that another part may depend on. */
  Components(
      Environment environment,
      Disk disk,
      SiteIdentity identity,
      SiteSettings settings,
      Runnable requestRound,
      SnapshotHandoff.Listener handoffListener) {
    EventLoop mainLoop = environment.getMainLoop();
    Clock clock = environment.getClock();
    tracer = new SiteTracer(clock, environment.getMetrics());
    waiters = new RequestWaiters(mainLoop);
    policy = new PacingPolicy(settings.siteHedgeDelayMillis(), settings.siteMaxRebaseDelayMillis());
    storeLoop = environment.createLoop("store");
    DirectoryOwnership.claimDirectory(disk, identity);
    storage = SiteRepair.openStorage(disk, settings, environment.getMetrics());
    logIndexPages = new PageCache(disk, settings.replay().getLogIndexLimits(), storeLoop);
    CommitLog commitLog =
        new CommitLog(
            storage.getCommitSegments(),
            new UnprotectedMark(disk, storeLoop, mainLoop),
            logIndexPages,
            storage.getStore().getPosition(),
            clock,
            environment.createSyncLoop("commit-log"),
            mainLoop,
            requestRound);
    LogTruncator.checkRecoveredPosition(disk, commitLog.getPosition());
    storage
        .getRetainedWrites()
        .recordUnretainedSegments(storage.getTailSegments().getStartPosition());
    applier =
        new FrameApplier(
            storage.getStore(),
            commitLog,
            storage.getCommitOrder(),
            new FrameApplier.Executors(
                storeLoop, environment.createBackgroundPool("store-backlog", 1)),
            mainLoop,
            settings.siteRebaseBytes(),
            environment.getMetrics(),
            requestRound);
    CommittedPrefix prefix = applier.getLatestPrefix();

    TentativeLog tail =
        new TentativeLog(
            storage.getTailSegments(),
            identity.siteName(),
            logIndexPages,
            prefix.getSetReader().readCommittedVector().merge(storage.getDiscardedVector()),
            clock,
            environment.createSyncLoop("tentative-log"),
            mainLoop,
            requestRound);
    EventLoop viewLoop = environment.createLoop("view-files");
    PageCheckpoints checkpoints =
        new PageCheckpoints(
            disk,
            ViewCheckpointer.DIRECTORY,
            settings.replay().getViewLimits(),
            viewLoop,
            new PacedExecutor(viewLoop),
            mainLoop);
    viewPages = checkpoints.getPages();
    SessionTable sessions = new SessionTable(prefix, viewPages, settings.siteIdleSessions());
    TentativeRunner runner = new TentativeRunner(prefix.getCatalog());
    ScopedView scopedView = new ScopedView(runner, prefix, watchers, viewPages);
    Replica.Parts parts = new Replica.Parts(tail, commitLog, applier, sessions, runner, scopedView);
    // A fresh origin at every start means that an old or empty disk never reuses a stamp.
    replica =
        new Replica(
            environment.getRandom().nextLong(), parts, settings.siteRebaseWrites(), waiters);
    scopedView.setKeyListener(replica.getViewChanges());
    new ViewCheckpointer(
            environment, checkpoints, replica, scopedView, settings.replay().checkpointWrites())
        .start();
    viewPages.scheduleReclaim(mainLoop);
    logIndexPages.scheduleReclaim(mainLoop);
    watchdog = new DiskWatchdog(storage, replica);
    membership = new Membership(disk, identity);
    List<PeerState> peers = membership.getPeers();
    markers = new SealMarkers(replica, identity, clock);
    durability = new Durability(replica, membership.getSitePeers(), clock, settings);
    watchers.setDurability(durability);
    handoff =
        new SnapshotHandoff(
            environment, disk, storage, parts, storeLoop, settings, handoffListener);
    peerLinks =
        new PeerLinks(environment, identity, membership, replica, handoff, settings, requestRound);
    fanOut = new FanOut(environment, peers, durability, tail, policy, requestRound);
    catchUp =
        new CatchUp(disk, replica, membership.getSitePeers(), peerLinks, durability, settings);

    uplink =
        new Uplink(
            environment,
            disk,
            identity,
            new Uplink.Parts(
                membership, peerLinks, replica, handoff, watchdog, tracer, storage, storeLoop),
            settings,
            requestRound);
    queries =
        new QueryLink(
            environment,
            Channel.FEED,
            identity.commitNodeNames(),
            identity.nodeName().hashCode(),
            uplink::isSiteConnected);
    queries.setUnprotectedListener(replica.getCommitLog()::markUnprotected);
    uplink.watchQueryLink(queries.getConnection());
    peerReads =
        new PeerReads(
            environment,
            membership.getSitePeers(),
            replica.getCommitLog()::getUnprotectedAfterCsn,
            replica.getCommitLog()::markUnprotected);
    readiness = new SiteReadiness(clock, membership, catchUp, watchdog, handoff);
    demand = new DemandMonitor(readiness, waiters, peerLinks, handoff);
    salvage =
        new TailSalvage(
            environment,
            disk,
            storeLoop,
            new TailSalvage.Parts(
                replica, storage, queries, readiness::canImportSalvage, requestRound),
            settings.siteBlockBytes());
    RetainedCopier.Parts copyParts =
        new RetainedCopier.Parts(disk, storeLoop, storage, replica, membership, catchUp, salvage);
    retainedCopier = new RetainedCopier(environment, copyParts);
    commitOrderCopier = new CommitOrderCopier(environment, copyParts);
    DigestAuditor.Subject subject =
        new DigestAuditor.Subject(
            identity.nodeName(),
            new StoreDigestSource(storeLoop, storage.getStore()),
            view -> view.getPosition().getPartitionsList(),
            uplink::hasSpareCapacity);
    DigestAuditor auditor =
        new DigestAuditor(
            environment, disk, settings.digest(), subject, identity.commitNodeNames());
    auditor.scheduleComparison();
    handoff.getRepairSources().start(auditor, replica.hasState());
  }

  long getScratchBytes() {
    return viewPages.getScratchBytes() + logIndexPages.getScratchBytes();
  }

  Map<String, Object> describe() {
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("origin_id", Long.toHexString(replica.getOriginId()));
    details.put("history_id", Long.toHexString(replica.getPrefix().getPosition().getHistoryId()));
    details.put(
        "partitions",
        replica.getPrefix().getPosition().getPartitionsList().stream()
            .filter(partition -> !partition.startsWith("_"))
            .toList());
    details.compute("not_ready_reason", (_, _) -> readiness.findNotReadyReason());
    uplink.describe(details);
    details.put("alone", durability.isAlone());
    details.put("retired", membership.isRetired());
    details.put("has_open_stamps", storage.hasUnsubmittedOpenStamps(replica.getPrefix()));
    details.put("received_csn", replica.getCommitLog().getCsn());
    details.put("commit_group_csn", Math.max(replica.getCsn(), uplink.getCommitGroupCsn()));
    details.put("log_start_csn", replica.getCommitLog().getStartCsn());
    details.put("log_bytes", replica.getCommitLog().getSizeBytes());
    details.put("log_covered_hours", replica.getCommitLog().getCoveredMillis() / 3.6e6);
    details.put("site_tentative_count", replica.getTail().countSiteWrites());
    details.put("tentative_bytes", replica.getTail().getSizeBytes());
    details.put("scratch_bytes", getScratchBytes());
    details.put("oldest_accept_time_millis", replica.getTail().getOldestAcceptTimeMillis());
    details.put("logs_to_salvage", salvage.getPendingLogCount());
    details.put(
        "has_uncopied_writes",
        retainedCopier.isPending() || commitOrderCopier.isFirstCopyPending());
    handoff.describe(details);
    details.put("peers", membership.getPeers().stream().map(PeerState::describe).toList());
    return details;
  }

  @Override
  public void close() {
    replica.close();
    logIndexPages.close();
    storage.close();
  }
}
