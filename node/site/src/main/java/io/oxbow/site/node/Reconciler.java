package io.oxbow.site.node;

import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.peer.AntiEntropySession;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.trace.SiteTracer;
import io.oxbow.storage.Disk;
import java.util.concurrent.TimeUnit;

/**
 * The event loop of a site node: every event leads to one round that syncs, exchanges with peers
 * and the commit group, advances the view and releases replies. Owned by the main loop.
 */
final class Reconciler implements SnapshotHandoff.Listener {
  private static final int TICKS_PER_FAILURE_TIMEOUT = 5;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 1000;

  private final EventLoop mainLoop;
  private final SiteSettings settings;
  private final Components parts;
  private final ViewDriver viewDriver;

  private boolean roundQueued;
  private long publishedHistoryId;
  private long millisSinceMaintenance;

  Reconciler(Environment environment, Disk disk, SiteIdentity identity, SiteSettings settings) {
    this.settings = settings;
    mainLoop = environment.getMainLoop();
    parts = new Components(environment, disk, identity, settings, this::requestRound, this);
    viewDriver = new ViewDriver(environment, parts, settings.siteReplaySteps(), this::requestRound);
    publishedHistoryId = parts.replica.getPrefix().getPosition().getHistoryId();
    parts.peerLinks.start();
    followCatalog();
    mainLoop.execute(this::handleTick);
  }

  Components getComponents() {
    return parts;
  }

  /** Notes a client's request, after which latency matters more than the count of messages. */
  void markRequest() {
    boolean isFirstRequest = !requiresLowLatency();
    parts.demand.markRequest();
    if (isFirstRequest) {
      viewDriver.appendReceivedEntries();
      parts.fanOut.requestRelay();
      requestRound();
    }
  }

  /** Queues a round, which the events of the loop's current turn then share. */
  void requestRound() {
    if (!roundQueued) {
      roundQueued = true;
      mainLoop.execute(this::runRound);
    }
  }

  @Override
  public void onSnapshotInstalled(Position previous, Position installed) {
    if (previous.getHistoryId() != 0 && previous.getHistoryId() != installed.getHistoryId()) {
      parts.peerLinks.closeAll();
      parts.uplink.handleHistoryChange();
    }
    requestRound();
  }

  @Override
  public void onHandoffEvent() {
    requestRound();
  }

  private boolean requiresLowLatency() {
    return parts.demand.hasClients() || !parts.catchUp.isComplete();
  }

  private void runRound() {
    roundQueued = false;
    traceProgress();
    followCatalog();
    restartLinksAfterHistoryChange();
    // Syncs and messages come first, so that they overlap with the work on the view.
    parts.durability.releaseWaiters();
    parts.peerLinks.consumeBlocks();
    parts.replica.getTail().requestSync();
    parts.uplink.appendFrames(parts.policy, parts.demand.getDemand());
    viewDriver.applyFrames();
    parts.handoff.advance();
    parts.readiness.updateState();
    parts.peerLinks.exchange(
        new AntiEntropySession.Flags(
            parts.catchUp.isComplete()
                && !parts.peerLinks.isStalled()
                && !parts.watchdog.isLogStalled()
                && !parts.readiness.lacksSpaceToFollowPeer(),
            parts.uplink.isConnected(),
            parts.uplink.isClaiming(),
            parts.uplink.hasSlowTransfer(),
            parts.handoff.isReceiving(),
            requiresLowLatency(),
            parts.watchdog.isStalled(),
            parts.handoff.lacksSpace(),
            parts.uplink.getUploadDelayMillis(),
            parts.uplink.getRestoringMember(),
            parts.uplink.getPathTrials().getRequest(),
            parts.uplink.getPathTrials().hasFasterPath()),
        parts.uplink.isReceivingFrames(),
        parts.fanOut);
    parts.uplink.exchange();
    viewDriver.advanceView();
  }

  private void traceProgress() {
    Replica replica = parts.replica;
    long originId = replica.getOriginId();
    CommittedPrefix applied = parts.applier.getLatestPrefix();
    parts.tracer.recordProgress(
        new SiteTracer.WriteProgress(
            replica.getTail().getReceivedVector().getTimestamp(originId),
            replica.getTail().getDurableVector().getTimestamp(originId),
            applied.getVector().getTimestamp(originId),
            replica.getCommittedVector().getTimestamp(originId)),
        new SiteTracer.CommitProgress(
            parts.uplink.getReceivedCsn(),
            replica.getCommitLog().getDurableCsn(),
            applied.getCsn()));
  }

  /** Uses the latest catalog, so that no state is offered to a node which that state excludes. */
  private void followCatalog() {
    if (parts.membership.followCatalog(parts.applier.getLatestPrefix())) {
      parts.peerLinks.setPeers(parts.membership.getPeers());
    }
  }

  private void handleTick() {
    long tickMillis = Math.ceilDiv(settings.siteFailureTimeoutMillis(), TICKS_PER_FAILURE_TIMEOUT);
    parts.readiness.handleTick(tickMillis);
    viewDriver.handleTick(tickMillis);
    parts.demand.handleTick(tickMillis);
    parts.peerLinks.handleTick(tickMillis, parts.uplink.isSiteConnected());
    parts.uplink.handleTick(tickMillis);
    parts.queries.handleTick(tickMillis);
    parts.peerReads.handleTick(tickMillis);
    String notReadyReason = parts.readiness.findNotReadyReason();
    if (notReadyReason != null) {
      parts.longPolls.handleNotReady(notReadyReason);
    } else if (parts.salvage.getPendingLogCount() == 0
        && !parts.storage.hasUnsubmittedOpenStamps(parts.replica.getPrefix())) {
      parts.markers.logMarkerIfNeeded();
    }
    millisSinceMaintenance += tickMillis;
    if (millisSinceMaintenance >= MAINTENANCE_INTERVAL_MILLIS) {
      millisSinceMaintenance = 0;
      parts.retainedCopier.handleTick();
      parts.commitOrderCopier.handleTick();
      parts.storage.maintain(
          parts.replica,
          parts.membership.getSitePeers().stream().map(PeerState::getNeededCsn).toList(),
          parts.handoff.isReceiving(),
          parts.storeLoop);
    }
    requestRound();
    long deadlineNanos = parts.tracer.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(tickMillis);
    mainLoop.schedule(
        tickMillis,
        () -> {
          parts.tracer.recordLoopDelay(deadlineNanos);
          handleTick();
        });
  }

  /**
   * Publishing another history lowers the committed vector. The links have reported the old one, so
   * peers would never send the entries that only it covered.
   */
  private void restartLinksAfterHistoryChange() {
    long historyId = parts.replica.getPrefix().getPosition().getHistoryId();
    if (publishedHistoryId != 0 && publishedHistoryId != historyId) {
      parts.peerLinks.closeAll();
    }
    publishedHistoryId = historyId;
  }
}
