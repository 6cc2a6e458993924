package io.oxbow.site.node;

import io.oxbow.replay.ScopedView;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replication.digest.DigestAuditor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.LogTruncator;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.pacing.PeerPacer;
import io.oxbow.site.pacing.ViewScheduler;
import io.oxbow.site.peer.AntiEntropySession;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerLinks;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.recovery.CatchUp;
import io.oxbow.site.recovery.DirectoryOwnership;
import io.oxbow.site.recovery.PauseDetector;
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
import io.oxbow.site.request.PredictionWatchers;
import io.oxbow.site.request.RequestWaiters;
import io.oxbow.site.uplink.CommitQueries;
import io.oxbow.site.uplink.Uplink;
import io.oxbow.storage.Disk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a site node's replica and keeps it moving: every event leads to one round that syncs,
 * exchanges with peers and the commit group, advances the view and releases replies. Owned by the
 * main loop.
 */
public final class Reconciler
    implements SnapshotHandoff.Listener, ViewScheduler.Owner, AutoCloseable {

  private static final int TICKS_PER_FAILURE_TIMEOUT = 5;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 1000;

  /** How long after a client's request the node keeps its view current without delay. */
  private static final long URGENT_MILLIS = 10_000;

  private final EventLoop mainLoop;
  private final EventLoop storeLoop;
  private final RequestWaiters waiters;
  private final SiteSettings settings;
  private final SiteStorage storage;
  private final PageCache pages;
  private final Clock clock;
  private final PauseDetector pauses;
  private final FrameApplier applier;
  private final Replica replica;
  private final Membership membership;
  private final SealMarkers markers;
  private final List<PeerState> peers;
  private final Durability durability;
  private final ViewScheduler scheduler;
  private final SnapshotHandoff handoff;
  private final PeerLinks peerLinks;
  private final PeerPacer peerPacer;
  private final Uplink uplink;
  private final CommitQueries queries;
  private final TailSalvage salvage;
  private final CatchUp catchUp;
  private final DiskWatchdog watchdog;

  private boolean roundQueued;
  private long publishedHistoryId;
  private long urgentMillis;

  private long millisSinceMaintenance;

  Reconciler(
      Environment environment,
      Disk disk,
      SiteIdentity identity,
      SiteSettings settings,
      RequestWaiters waiters,
      PredictionWatchers watchers) {
    this.settings = settings;
    this.waiters = waiters;
    mainLoop = environment.getMainLoop();
    clock = environment.getClock();
    pauses = new PauseDetector(clock.getMonotonicMillis());
    storeLoop = environment.createLoop("store");
    DirectoryOwnership.claimDirectory(disk, identity);
    storage = SiteRepair.openStorage(disk, settings, environment.getMetrics());
    pages = settings.replay().createCache(disk, storeLoop);
    CommitLog commitLog =
        new CommitLog(
            storage.getCommitSegments(),
            pages,
            storage.getStore().getPosition(),
            clock,
            environment.createUrgentLoop("commit-log"),
            mainLoop,
            this::requestRound);
    LogTruncator.checkRecoveredPosition(disk, commitLog.getPosition());
    applier =
        new FrameApplier(
            storage.getStore(),
            commitLog,
            storeLoop,
            mainLoop,
            settings.siteRebaseBytes(),
            this::requestRound);
    CommittedPrefix prefix = applier.getLatestPrefix();

    TentativeLog tail =
        new TentativeLog(
            storage.getTailSegments(),
            pages,
            prefix.getSetReader().readCommittedVector().merge(storage.getDiscardedVector()),
            clock,
            environment.createUrgentLoop("tentative-log"),
            mainLoop,
            this::requestRound);
    SessionTable sessions = new SessionTable(prefix, pages, settings.siteIdleSessions());
    TentativeRunner runner = new TentativeRunner(prefix.getCatalog());
    Replica.Parts parts =
        new Replica.Parts(
            tail,
            commitLog,
            applier,
            sessions,
            runner,
            new ScopedView(runner, prefix, watchers, pages));
    // A fresh origin at every start means that an old or empty disk never reuses a stamp.
    replica =
        new Replica(
            environment.getRandom().nextLong(), parts, settings.siteRebaseWrites(), waiters);
    publishedHistoryId = prefix.getPosition().getHistoryId();
    watchdog = new DiskWatchdog(storage, replica);
    membership = new Membership(disk, identity);
    peers = membership.getPeers();
    markers = new SealMarkers(replica, identity, clock);
    durability =
        new Durability(
            replica, membership.getSitePeers(), clock, settings.siteAcknowledgeTimeoutMillis());
    watchers.setDurability(durability);
    scheduler = new ViewScheduler(environment, replica, applier, durability, settings, this);
    handoff = new SnapshotHandoff(environment, disk, storage, parts, storeLoop, settings, this);
    peerLinks =
        new PeerLinks(
            environment, identity.nodeName(), replica, handoff, settings, this::requestRound);
    peerPacer =
        new PeerPacer(
            environment,
            peers,
            durability,
            tail,
            settings.siteHedgeDelayMillis(),
            this::requestRound);
    catchUp =
        new CatchUp(disk, replica, membership.getSitePeers(), peerLinks, durability, settings);
    uplink =
        new Uplink(
            environment,
            disk,
            identity,
            new Uplink.Parts(membership, peerLinks, replica, handoff, watchdog),
            settings,
            this::requestRound);
    queries = new CommitQueries(environment, identity, uplink::isSiteConnected);
    salvage = new TailSalvage(environment, disk, storeLoop, this, settings.siteBlockBytes());
    DigestAuditor.Subject subject =
        new DigestAuditor.Subject(
            identity.nodeName(), this::readState, view -> view.getPosition().getPartitionsList());
    new DigestAuditor(environment, settings.digest(), subject, identity.commitNodeNames())
        .scheduleComparison();
    peerLinks.start();
    followCatalog();
    mainLoop.execute(this::handleTick);
  }

  public Replica getReplica() {
    return replica;
  }

  Durability getDurability() {
    return durability;
  }

  ViewScheduler getScheduler() {
    return scheduler;
  }

  public CommitQueries getQueries() {
    return queries;
  }

  long getScratchBytes() {
    return pages.getScratchBytes();
  }

  long getFreeBytes() {
    return storage.getFreeBytes();
  }

  CatchUp getCatchUp() {
    return catchUp;
  }

  @Override
  public boolean isReady() {
    return findNotReadyReason() == null;
  }

  /** Returns why the node serves no clients, or null if it is ready. */
  @Nullable String findNotReadyReason() {
    String exclusion = membership.findExclusion();
    if (exclusion != null) {
      return exclusion;
    }
    if (!catchUp.isComplete()) {
      return catchUp.describeWait();
    }
    if (pauses.isStalled()) {
      return "the process pauses repeatedly for over " + PauseDetector.PAUSE_MILLIS + " ms";
    }
    // With only its store stalled the node can still acknowledge writes, which it does unless a
    // peer can do better.
    boolean isStalled =
        watchdog.isLogStalled()
            || (watchdog.isStalled() && peers.stream().anyMatch(PeerState::isServing));
    return isStalled
        ? "the disk has completed no operation for " + DiskWatchdog.STALL_TIMEOUT_MILLIS + " ms"
        : null;
  }

  @Override
  public boolean isViewAwaited() {
    return waiters.isViewAwaited() || peerLinks.hasHeldBlocks() || handoff.isReceiving();
  }

  boolean isSiteConnected() {
    return uplink.isSiteConnected();
  }

  /** Notes a client's request, after which latency matters more than the count of messages. */
  void markUrgent() {
    boolean wasUrgent = isUrgent();
    urgentMillis = URGENT_MILLIS;
    if (!wasUrgent) {
      scheduler.appendReceivedEntries();
      peerPacer.requestRelay();
      requestRound();
    }
  }

  @Override
  public boolean isUrgent() {
    return urgentMillis > 0 || !catchUp.isComplete();
  }

  /** Queues a round, which the events of the loop's current turn then share. */
  @Override
  public void requestRound() {
    if (!roundQueued) {
      roundQueued = true;
      mainLoop.execute(this::runRound);
    }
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
    details.compute("not_ready_reason", (_, _) -> findNotReadyReason());
    uplink.describe(details);
    details.put("alone", durability.isAlone());
    details.put("received_csn", replica.getCommitLog().getCsn());
    details.put("commit_group_csn", Math.max(replica.getCsn(), uplink.getCommitGroupCsn()));
    details.put("log_start_csn", replica.getCommitLog().getStartCsn());
    details.put("log_bytes", replica.getCommitLog().getSizeBytes());
    details.put("log_covered_hours", replica.getCommitLog().getCoveredMillis() / 3.6e6);
    details.put("tentative_bytes", replica.getTail().getSizeBytes());
    details.put("scratch_bytes", getScratchBytes());
    details.put("oldest_accept_time_millis", replica.getTail().readOldestAcceptTimeMillis());
    details.put("logs_to_salvage", salvage.getPendingLogCount());
    handoff.describe(details);
    details.put("peers", peers.stream().map(PeerState::describe).toList());
    return details;
  }

  @Override
  public void onSnapshotInstalled(Position previous, Position installed) {
    if (previous.getHistoryId() != 0 && previous.getHistoryId() != installed.getHistoryId()) {
      peerLinks.closeAll();
      uplink.handleHistoryChange();
    }
    requestRound();
  }

  @Override
  public void onHandoffEvent() {
    requestRound();
  }

  @Override
  public void close() {
    replica.close();
    storage.close();
  }

  private void readState(Consumer<StateView> reader) {
    storeLoop.execute(
        () -> {
          try (StateView view = storage.getStore().openView()) {
            reader.accept(view);
          }
        });
  }

  private void runRound() {
    roundQueued = false;
    followCatalog();
    restartLinksAfterHistoryChange();
    // Syncs and messages come first, so that they overlap with the work on the view.
    durability.releaseWaiters();
    peerLinks.consumeBlocks();
    replica.getTail().requestSync();
    uplink.appendFrames(isViewAwaited());
    scheduler.applyFrames();
    handoff.advance();
    if (membership.findExclusion() == null) {
      catchUp.updateState();
    } else {
      catchUp.restartDiscovery();
    }
    peerLinks.exchange(
        new AntiEntropySession.Flags(
            catchUp.isComplete() && !peerLinks.isStalled() && !watchdog.isLogStalled(),
            uplink.isConnected(),
            handoff.isReceiving(),
            isUrgent(),
            watchdog.isStalled()),
        uplink.isReceivingFrames(),
        peerPacer);
    uplink.exchange();
    scheduler.advanceView();
  }

  /** Uses the latest catalog, so that no state is offered to a node which that state excludes. */
  private void followCatalog() {
    if (membership.followCatalog(applier.getLatestPrefix())) {
      peerLinks.setPeers(peers);
    }
  }

  private void handleTick() {
    long tickMillis = Math.ceilDiv(settings.siteFailureTimeoutMillis(), TICKS_PER_FAILURE_TIMEOUT);
    catchUp.handleTick(tickMillis);
    watchdog.handleTick(tickMillis);
    pauses.handleTick(clock.getMonotonicMillis(), tickMillis);
    scheduler.handleTick(tickMillis);
    urgentMillis = waiters.size() > 0 ? URGENT_MILLIS : Math.max(0, urgentMillis - tickMillis);
    peerLinks.handleTick(tickMillis);
    uplink.handleTick(tickMillis);
    queries.handleTick(tickMillis);
    if (isReady() && salvage.getPendingLogCount() == 0) {
      markers.logMarkerIfNeeded();
    }
    millisSinceMaintenance += tickMillis;
    if (millisSinceMaintenance >= MAINTENANCE_INTERVAL_MILLIS) {
      millisSinceMaintenance = 0;
      storage.maintain(
          replica,
          membership.getSitePeers().stream().map(PeerState::getNeededCsn).toList(),
          handoff.isReceiving(),
          storeLoop);
    }
    requestRound();
    mainLoop.schedule(tickMillis, this::handleTick);
  }

  /**
   * Publishing another history lowers the committed vector. The links have reported the old one, so
   * peers would never send the entries that only it covered.
   */
  private void restartLinksAfterHistoryChange() {
    long historyId = replica.getPrefix().getPosition().getHistoryId();
    if (publishedHistoryId != 0 && publishedHistoryId != historyId) {
      peerLinks.closeAll();
    }
    publishedHistoryId = historyId;
  }
}
