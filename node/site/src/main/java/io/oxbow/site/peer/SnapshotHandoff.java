package io.oxbow.site.peer;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.ChangedKeys;
import io.oxbow.replication.snapshot.SnapshotOffers;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.replica.ChangeList;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a snapshot from whichever link first says that frames will not do, and serves snapshots
 * to peers. The tail and the published view stay in use throughout. Owned by the main loop.
 */
public final class SnapshotHandoff implements SnapshotReceiver.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotHandoff.class);

  /** Learns about the end of a handoff. */
  public interface Listener {
    void onSnapshotInstalled(Position previous, Position installed);

    void onHandoffEvent();
  }

  private enum State {
    IDLE,
    /** New partitions are being staged, or have been, while frames of the others continue. */
    PREFETCHING,
    /** The frames received so far are being applied, so that the store has one known position. */
    DRAINING,
    TRANSFERRING,
    /** Like {@link #DRAINING}, before the store takes the id of a history that contains it. */
    CONTINUING,
    /** The store has the snapshot, and the commit log has yet to restart from it. */
    INSTALLED
  }

  /** How long a transfer waits for peers to get the last frames, so that they share its chunks. */
  private static final long PEER_TIMEOUT_MILLIS = 600;

  private final Clock clock;
  private final Metrics.Counter prefetches;

  private final SiteStorage storage;
  private final CommittedStore store;
  private final CommitLog commitLog;
  private final FrameApplier applier;
  private final EventLoop mainLoop;
  private final EventLoop storeLoop;
  private final Listener listener;
  private final SnapshotReceiver receiver;
  private final SnapshotServer server;
  private final HistoryGuard historyGuard;
  private final RepairSources repairSources;
  private final Metrics.Counter installedSnapshots;

  private final ReceiveRate sourceRate = new ReceiveRate();

  private State state = State.IDLE;
  private @Nullable MessageLink sourceLink;

  /** Active while the commit group is the source. A peer that is one serves the others itself. */
  private final RelayOffer relay;

  /**
   * Whether the new partitions of a subscription are staged, so that frames would only delay it.
   */
  private boolean prefetched;

  /** The free space without which the transfer of {@link #target} cannot continue, or 0. */
  private long neededFreeBytes;

  /** Whether the commit group's last transfer of {@link #target} was refused. */
  private boolean isTargetUnserved;

  private long peerDeadlineMillis;
  private Position target = Position.getDefaultInstance();

  public SnapshotHandoff(
      Environment environment,
      Disk disk,
      SiteStorage storage,
      Replica.Parts parts,
      EventLoop storeLoop,
      SiteSettings settings,
      Listener listener) {

    this.storage = storage;
    historyGuard = new HistoryGuard(disk, parts.commitLog(), settings.getFollowedHistoryId());
    repairSources = new RepairSources(disk);
    this.store = storage.getStore();
    this.commitLog = parts.commitLog();
    this.applier = parts.applier();
    this.mainLoop = environment.getMainLoop();
    this.storeLoop = storeLoop;
    this.listener = listener;
    clock = environment.getClock();
    relay = new RelayOffer(mainLoop, settings.snapshot());
    prefetches =
        environment
            .getMetrics()
            .getCounter("site_prefetches", "Subscriptions staged beside the feed");
    receiver =
        new SnapshotReceiver(
            environment, disk, store, mainLoop, storeLoop, settings.snapshot(), this);
    server = new SnapshotServer(environment, store, commitLog, storeLoop, settings);
    RetainedWrites retained = storage.getRetainedWrites();
    environment
        .getMetrics()
        .registerGauge(
            "site_retained_write_bytes",
            "Committed writes kept for a resubmission",
            retained::getSizeBytes);
    environment
        .getMetrics()
        .registerGauge(
            "site_dropped_write_csn",
            "The CSN after which all committed writes are kept",
            retained::getDroppedCsn);
    installedSnapshots =
        environment.getMetrics().getCounter("site_installed_snapshots", "Snapshots installed");
  }

  /** Returns whether a handoff is in progress, during which the node takes no frames. */
  public boolean isReceiving() {
    return state != State.IDLE && state != State.PREFETCHING;
  }

  /**
   * Returns whether the node needs a snapshot for which its disk has no room. It takes no offer
   * then, and leaves the uplink, the acknowledgements and the clients to any peer that can do
   * better.
   */
  public boolean lacksSpace() {
    return neededFreeBytes > 0 && storage.getFreeBytes() < neededFreeBytes && isAhead(target);
  }

  /** Returns whether only the snapshot without room could bring this node to {@code position}. */
  public boolean lacksSpaceToReach(Position position) {
    return lacksSpace() && CommittedPrefix.isSameLineage(target, position) && isAhead(position);
  }

  /** Returns whether a transfer is about to start, for which peers need this node's frames. */
  boolean isDraining() {
    return state == State.DRAINING;
  }

  /** Returns whether the node would fetch new partitions beside its frames. */
  public boolean acceptsPrefetch() {
    return !prefetched;
  }

  public boolean isSource(MessageLink link) {
    return link.equals(sourceLink);
  }

  void measureSource(long elapsedMillis) {
    sourceRate.handleTick(
        isReceiving() || (state == State.PREFETCHING && !prefetched) ? sourceLink : null,
        elapsedMillis);
  }

  /** Returns the rate of the running transfer or prefetch, or 0 if it is unknown. */
  long getSourceBytesPerSecond() {
    return sourceRate.getBytesPerSecond();
  }

  long getTargetSubscriptionVersion() {
    return target.getSubscriptionVersion();
  }

  public RepairSources getRepairSources() {
    return repairSources;
  }

  public HistoryGuard getHistoryGuard() {
    return historyGuard;
  }

  /** Returns whether a restored history needs a release, and the store has every received frame. */
  public boolean awaitsRelease() {
    return historyGuard.lacksRelease() && isSettled();
  }

  /** Returns whether the store holds everything that the node has received. */
  public boolean isSettled() {
    return !isReceiving() && applier.isIdle();
  }

  public void describe(Map<String, Object> details) {
    details.put("receiving_snapshot", isReceiving());
    details.put("fetching_partitions", state == State.PREFETCHING);
    historyGuard.describe(details);
  }

  public void handleMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case SNAPSHOT_REQUIRED -> {
        SnapshotRequired offer = message.getSnapshotRequired();
        if (offer.getPrefetch()) {
          handlePrefetchOffer(link, offer.getTarget());
        } else if (!isReceiving() && historyGuard.checkContinuation(offer)) {
          switchSource(link, offer.getTarget());
          sourceLink = null;
          state = State.CONTINUING;
        } else {
          handleOffer(link, offer.getTarget());
        }
      }
      case HISTORY_UNAUTHORIZED ->
          historyGuard.handleUnauthorized(link, message.getHistoryUnauthorized().getHistoryId());
      // A peer of release 0.6.0 may release this node, which takes only the leader's word.
      case RECOVERY -> {}
      case SNAPSHOT_CHUNK -> handleChunk(link, message.getSnapshotChunk());
      case SNAPSHOT_REQUEST -> handleRequest(link, message.getSnapshotRequest());
      default -> throw new MalformedDataException("unexpected " + message.getBodyCase());
    }
  }

  public void handleLinkClosed(MessageLink link) {
    historyGuard.handleLinkClosed(link);
    server.handleLinkClosed(link);
    relay.handleLinkClosed(link);
    if (link.equals(sourceLink)) {
      stopReceiving();
    }
  }

  /** Leaves the peer of {@code link}, whose disk blocks, if it is the source. */
  void handleStalledPeer(MessageLink link) {
    if (isSource(link)) {
      stopReceiving();
    }
  }

  /** Returns the offer of this node's state to a peer at {@code receiver}. */
  SnapshotRequired.Builder createOffer(Position receiver) {
    return SnapshotOffers.createOffer(commitLog.getPosition(), receiver, getRestores());
  }

  /** Returns whether a peer at {@code position} only needs the id of this node's history. */
  boolean continuesPosition(Position position) {
    RestoreRecord latest = getRestores().findLatest();
    return latest != null
        && latest.historyId() == commitLog.getPosition().getHistoryId()
        && getRestores().continuesPosition(position.getHistoryId(), position.getCsn());
  }

  private Restores getRestores() {
    return historyGuard.selectRestores(applier.getLatestPrefix().getCatalog().getRestores());
  }

  RelayOffer getRelayOffer() {
    return relay;
  }

  /** Continues whatever waited for frames to be applied. */
  public void advance() {
    if (state == State.DRAINING || state == State.CONTINUING || server.hasViewRequests()) {
      applier.collapseFullQueue();
    }
    if (state == State.CONTINUING && applier.isIdle()) {
      Position continued =
          commitLog.getPosition().toBuilder().setHistoryId(target.getHistoryId()).build();
      storeLoop.execute(
          () -> {
            store.apply(List.of(), continued);
            store.flush();
          });
      onInstalled(continued, new ChangedKeys());
    }
    MessageLink link = sourceLink;
    if (state == State.DRAINING && link != null && applier.isIdle() && !isWaitingForPeer(link)) {
      state = State.TRANSFERRING;
      if (historyGuard.isForced(target)) {
        storage.discardEntries(applier.getLatestPrefix().getSetReader().readCommittedVector());
      }
      if (isFeed(link)) {
        relay.startRelay(commitLog.getPosition(), target, /* isPrefetch= */ false);
      }
      receiver.startTransfer(target, request -> sendRequest(link, request));
    }
    server.completeViewRequests();
  }

  @Override
  public void onInstalled(Position installed, @Nullable ChangedKeys changedKeys) {
    state = State.INSTALLED;
    storeLoop.execute(
        () -> {
          CommittedPrefix prefix = CommittedPrefix.load(store.openView());
          List<RecordKey> listedKeys = changedKeys == null ? null : changedKeys.getListedKeys();
          ChangeList changes =
              listedKeys == null ? null : FrameApplier.readChanges(prefix, listedKeys);
          mainLoop.execute(() -> finishInstallation(prefix, changes, changedKeys));
        });
  }

  @Override
  public void onSpaceShortage(long neededFreeBytes) {
    this.neededFreeBytes = neededFreeBytes;
  }

  @Override
  public void onRefused(String reason) {
    LOG.info("the snapshot transfer stopped: {}", reason);
    isTargetUnserved = state == State.TRANSFERRING && sourceLink != null && isFeed(sourceLink);
    if (state == State.PREFETCHING && sourceLink != null && !isFeed(sourceLink)) {
      // Acknowledgements need this link, and the peer will offer the whole snapshot later.
      return;
    }
    // Another sender may be able to serve, and closing the link is what finds one.
    if (sourceLink != null) {
      sourceLink.close();
    }
    sourceLink = null;
    endWithoutSnapshot();
    listener.onHandoffEvent();
  }

  private void finishInstallation(
      CommittedPrefix prefix, @Nullable ChangeList changes, @Nullable ChangedKeys changedKeys) {
    Position previous = commitLog.getPosition();
    if (changes != null && previous.getHistoryId() != prefix.getPosition().getHistoryId()) {
      LOG.info("continuing from CSN {} in a restored history", previous.getCsn());
    } else {
      LOG.info("installed a snapshot from CSN {} to CSN {}", previous.getCsn(), prefix.getCsn());
      installedSnapshots.increment();
    }
    commitLog.restartAt(prefix.getPosition());
    applier.addSnapshot(prefix, changes, changedKeys);
    state = State.IDLE;
    sourceLink = null;
    historyGuard.handleInstallation();
    repairSources.handleInstallation();
    prefetched = false;
    relay.handleInstallation();
    listener.onSnapshotInstalled(previous, prefix.getPosition());
  }

  private void handleChunk(MessageLink link, SnapshotChunk chunk) {
    if (!link.equals(sourceLink)) {
      return;
    }
    if (chunk.getRefusal() == SnapshotChunk.Refusal.WITHDRAWN) {
      stopReceiving();
    } else if (state == State.TRANSFERRING || state == State.PREFETCHING) {
      if (chunk.hasUnprotectedAfterCsn()) {
        commitLog.markUnprotected(chunk.getUnprotectedAfterCsn(), () -> {});
      }
      receiver.onChunk(chunk);
      relay.addChunk(chunk);
    }
  }

  private void handleRequest(MessageLink link, SnapshotRequest request) {
    if (!relay.handleRequest(link, request)) {
      server.handleRequest(link, request);
    }
  }

  /** Leaves the source. An installation that has begun goes on. */
  private void stopReceiving() {
    sourceLink = null;
    if (state != State.INSTALLED && receiver.stopTransfer()) {
      endWithoutSnapshot();
    }
  }

  private void endWithoutSnapshot() {
    state = State.IDLE;
    relay.stopRelay();
  }

  private void handleOffer(MessageLink link, Position offered) {
    // An offer may cross a newer state on its way here.
    if (isReceiving()
        || !historyGuard.checkOffer(link, offered)
        || !isAhead(offered)
        || (lacksSpace() && CommittedPrefix.isSameLineage(target, offered))) {
      return;
    }
    // Each member offers its latest CSN, which it has yet to flush. The earlier one stays put.
    boolean keepsTarget =
        isTargetUnserved
            && isFeed(link)
            && isAhead(target)
            && CommittedPrefix.isSameLineage(target, offered)
            && target.getCsn() < offered.getCsn();
    switchSource(link, keepsTarget ? target : offered);
    state = State.DRAINING;
    peerDeadlineMillis = clock.getMonotonicMillis() + PEER_TIMEOUT_MILLIS;
  }

  private boolean isAhead(Position offered) {
    Position own = commitLog.getPosition();
    return own.getHistoryId() != offered.getHistoryId()
        || (offered.getSubscriptionVersion() >= own.getSubscriptionVersion()
            && (!CommittedPrefix.isSameLineage(own, offered) || offered.getCsn() > own.getCsn()));
  }

  private void handlePrefetchOffer(MessageLink link, Position offered) {
    // The commit group offers once, and a peer at each tick.
    boolean isNew =
        state == State.IDLE
            || isFeed(link)
            || (isSource(link)
                && offered.getSubscriptionVersion() > target.getSubscriptionVersion());
    if (isReceiving()
        || !isNew
        || !SnapshotReceiver.canPrefetch(commitLog.getPosition(), offered)) {
      return;
    }
    switchSource(link, offered);
    state = State.PREFETCHING;
    prefetched = false;
    if (isFeed(link)) {
      relay.startRelay(commitLog.getPosition(), target, /* isPrefetch= */ true);
    }
    receiver.startPrefetch(
        target,
        request -> sendRequest(link, request),
        () -> {
          prefetched = true;
          prefetches.increment();
          listener.onHandoffEvent();
        });
  }

  /** Ends any prefetch. Its relay continues if the link and the history stay the same. */
  private void switchSource(MessageLink link, Position offered) {
    receiver.stopTransfer();
    if (!isSource(link) || offered.getHistoryId() != target.getHistoryId()) {
      relay.stopRelay();
    }
    sourceLink = link;
    target = offered;
    neededFreeBytes = 0;
    isTargetUnserved = false;
  }

  private boolean isWaitingForPeer(MessageLink link) {
    return isFeed(link)
        && clock.getMonotonicMillis() < peerDeadlineMillis
        && relay.hasPeerBehind(commitLog.getPosition());
  }

  private static boolean isFeed(MessageLink link) {
    return link.getPeerSite().equals(Catalog.HEADQUARTERS);
  }

  private static void sendRequest(MessageLink link, SnapshotRequest request) {
    link.send(Envelope.newBuilder().setSnapshotRequest(request));
  }
}
