package io.oxbow.site.peer;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Restores;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.snapshot.SnapshotSender;
import io.oxbow.replication.snapshot.SnapshotSource;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RecoveryMessage;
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
import io.oxbow.site.log.HistoryRelease;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.replica.ChangeList;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.ReportReader;
import io.oxbow.site.replica.ReportScan;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    /** The store has the snapshot, and the commit log has yet to restart from it. */
    INSTALLED
  }

  private record ViewRequest(long minimumCsn, CompletableFuture<StateView> future) {}

  /** How long a transfer waits for peers to get the last frames, so that they share its chunks. */
  private static final long PEER_TIMEOUT_MILLIS = 600;

  private final Clock clock;
  private final Metrics.Counter prefetches;
  private final Disk disk;
  private final SiteStorage storage;
  private final CommittedStore store;
  private final CommitLog commitLog;
  private final FrameApplier applier;
  private final SiteSettings settings;
  private final EventLoop mainLoop;
  private final EventLoop storeLoop;
  private final Listener listener;
  private final SnapshotReceiver receiver;
  private final SnapshotSource source;
  private final Metrics.Counter installedSnapshots;
  private final Map<MessageLink, SnapshotSender> senders = new HashMap<>();
  private final List<ViewRequest> viewRequests = new ArrayList<>();
  private final Map<MessageLink, String> refusalsByLink = new HashMap<>();

  private State state = State.IDLE;
  private @Nullable MessageLink sourceLink;

  /** Active while the commit group is the source. A peer that is one serves the others itself. */
  private final RelayOffer relay;

  /**
   * Whether the new partitions of a subscription are staged, so that frames would only delay it.
   */
  private boolean prefetched;

  private long peerDeadlineMillis;
  private Position target = Position.getDefaultInstance();

  private long refusedHistoryId;
  private HistoryRule historyRule;

  public SnapshotHandoff(
      Environment environment,
      Disk disk,
      SiteStorage storage,
      Replica.Parts parts,
      EventLoop storeLoop,
      SiteSettings settings,
      Listener listener) {
    this.disk = disk;
    this.storage = storage;
    historyRule = new HistoryRule(settings.getFollowedHistoryId(), HistoryRelease.read(disk));
    this.store = storage.getStore();
    this.commitLog = parts.commitLog();
    this.applier = parts.applier();
    this.settings = settings;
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
    source =
        new SnapshotSource(environment, mainLoop, storeLoop, settings.snapshot(), this::openView);
    RetainedWrites retained = storage.getRetainedWrites();
    environment
        .getMetrics()
        .registerGauge(
            "site_retained_write_bytes",
            "Committed writes kept for a recovery",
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

  public long getFollowedHistoryId() {
    return settings.getFollowedHistoryId();
  }

  /** Returns whether this node may take the committed state of a replica at {@code position}. */
  public boolean mayFollow(Position position) {
    return historyRule.mayFollow(commitLog.getPosition(), position);
  }

  /** Returns whether a restored history needs a release, and the store has every received frame. */
  public boolean awaitsRelease() {
    Position own = commitLog.getPosition();
    return refusedHistoryId != 0
        && Histories.haveCommonAncestor(own.getHistoryId(), refusedHistoryId)
        && !historyRule.isReleased(own, refusedHistoryId)
        && !isReceiving()
        && applier.isIdle();
  }

  public ReportReader openReport(Restores restores, VersionVector uploadedVector) {
    ReportScan.Scope scope =
        new ReportScan.Scope(restores, uploadedVector, storage.getDiscardedVector());
    return new ReportReader(storeLoop, () -> new ReportScan(disk, storage, scope));
  }

  /**
   * Lets this node follow the history of {@code message} for as long as it stays at {@code csn}.
   */
  public void releaseHistory(RecoveryMessage message, long csn) {
    HistoryRelease release =
        new HistoryRelease(message.getReleasedHistoryId(), csn, message.getMinFollowedCsn());
    if (release.equals(historyRule.release())) {
      return;
    }
    release.write(disk);
    historyRule = new HistoryRule(settings.getFollowedHistoryId(), release);
    // A peer repeats its offer, but a member makes one for each subscription.
    List.copyOf(refusalsByLink.keySet()).stream()
        .filter(link -> link.getPeerSite().equals(Catalog.HEADQUARTERS))
        .sorted(Comparator.comparing(MessageLink::getPeerName))
        .forEach(MessageLink::close);
  }

  /** Returns why this node may not follow the history of {@code link}, or null if it may. */
  public @Nullable String findHistoryRefusal(MessageLink link) {
    return refusalsByLink.get(link);
  }

  public void describe(Map<String, Object> details) {
    details.put("receiving_snapshot", isReceiving());
    details.put("fetching_partitions", state == State.PREFETCHING);
    if (refusedHistoryId != 0) {
      details.put("refused_history_id", Long.toHexString(refusedHistoryId));
    }
  }

  public void handleMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case SNAPSHOT_REQUIRED -> {
        SnapshotRequired offer = message.getSnapshotRequired();
        if (offer.getPrefetch()) {
          handlePrefetchOffer(link, offer.getTarget());
        } else {
          handleOffer(link, offer.getTarget());
        }
      }
      case HISTORY_UNAUTHORIZED -> {
        long historyId = message.getHistoryUnauthorized().getHistoryId();
        refuseHistory(
            link,
            historyId,
            "the restored history %016x awaits the end of `oxbow admin recover`, or `oxbow admin authorize-history`"
                .formatted(historyId));
      }
      case RECOVERY -> releaseHistory(message.getRecovery(), commitLog.getCsn());
      case SNAPSHOT_CHUNK -> handleChunk(link, message.getSnapshotChunk());
      case SNAPSHOT_REQUEST -> handleRequest(link, message.getSnapshotRequest());
      default -> throw new MalformedDataException("unexpected " + message.getBodyCase());
    }
  }

  public void handleLinkClosed(MessageLink link) {
    refusalsByLink.remove(link);
    SnapshotSender sender = senders.remove(link);
    if (sender != null) {
      sender.close();
    }
    relay.handleLinkClosed(link);
    if (link.equals(sourceLink)) {
      stopReceiving();
    }
  }

  RelayOffer getRelayOffer() {
    return relay;
  }

  /** Continues whatever waited for frames to be applied. */
  public void advance() {
    if (state == State.DRAINING || !viewRequests.isEmpty()) {
      applier.collapseFullQueue();
    }
    MessageLink link = sourceLink;
    if (state == State.DRAINING && link != null && applier.isIdle() && !isWaitingForPeer(link)) {
      state = State.TRANSFERRING;
      if (target.getHistoryId() != commitLog.getPosition().getHistoryId()) {
        storage.discardEntries(applier.getLatestPrefix().getSetReader().readCommittedVector());
      }
      if (isFeed(link)) {
        relay.startRelay(commitLog.getPosition(), target, /* isPrefetch= */ false);
      }
      receiver.startTransfer(target, request -> sendRequest(link, request));
    }
    for (int index = viewRequests.size() - 1; index >= 0; index--) {
      if (viewRequests.get(index).minimumCsn() <= store.getPosition().getCsn()) {
        StateView view = store.openView();
        if (!viewRequests.remove(index).future().complete(view)) {
          view.close();
        }
      }
    }
  }

  @Override
  public void onInstalled(Position installed, @Nullable List<RecordKey> changedKeys) {
    state = State.INSTALLED;
    storeLoop.execute(
        () -> {
          CommittedPrefix prefix = CommittedPrefix.load(store.openView());
          ChangeList changes =
              changedKeys == null ? null : FrameApplier.readChanges(prefix, changedKeys);
          mainLoop.execute(() -> finishInstallation(prefix, changes));
        });
  }

  @Override
  public void onRefused(String reason) {
    LOG.info("the snapshot transfer stopped: {}", reason);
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

  private void finishInstallation(CommittedPrefix prefix, @Nullable ChangeList changes) {
    Position previous = commitLog.getPosition();
    LOG.info("installed a snapshot from CSN {} to CSN {}", previous.getCsn(), prefix.getCsn());
    installedSnapshots.increment();
    commitLog.restartAt(prefix.getPosition());
    applier.addSnapshot(prefix, changes);
    state = State.IDLE;
    sourceLink = null;
    refusedHistoryId = 0;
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
      receiver.onChunk(chunk);
      relay.addChunk(chunk);
    }
  }

  private void handleRequest(MessageLink link, SnapshotRequest request) {
    if (!relay.handleRequest(link, request)) {
      senders.computeIfAbsent(link, this::openSender).onRequest(request);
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

  private static void sendChunk(MessageLink link, SnapshotChunk chunk) {
    link.send(Envelope.newBuilder().setSnapshotChunk(chunk));
  }

  private void handleOffer(MessageLink link, Position offered) {
    if (isReceiving()) {
      return;
    }
    Position own = commitLog.getPosition();
    if (!mayFollow(offered) && historyRule.isReleased(own, offered.getHistoryId())) {
      // The sender has yet to apply the replay of this node's report. A peer repeats its offer.
      if (link.getPeerSite().equals(Catalog.HEADQUARTERS)) {
        link.close();
      }
      return;
    }
    if (!mayFollow(offered) && HistoryRule.isLaterGeneration(offered, own)) {
      refuseHistory(
          link,
          offered.getHistoryId(),
          "the restored history awaits this node's report to the leader");
      return;
    }
    if (!mayFollow(offered)) {
      refuseHistory(
          link,
          offered.getHistoryId(),
          "history %1$x is not a later restore of this node's history %2$x; to replace this node's committed state anyway, set site.follow_history_id=%1$x"
              .formatted(offered.getHistoryId(), own.getHistoryId()));
      return;
    }
    if (own.getHistoryId() == offered.getHistoryId()
        && (offered.getSubscriptionVersion() < own.getSubscriptionVersion()
            || (Replica.isSameLineage(own, offered) && offered.getCsn() <= own.getCsn()))) {
      // The offer crossed a newer state on its way here.
      return;
    }
    switchSource(link, offered);
    state = State.DRAINING;
    peerDeadlineMillis = clock.getMonotonicMillis() + PEER_TIMEOUT_MILLIS;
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

  private void refuseHistory(MessageLink link, long historyId, String reason) {
    refusalsByLink.put(link, reason);
    if (refusedHistoryId != historyId) {
      refusedHistoryId = historyId;
      LOG.error("not following {}: {}", link.getPeerName(), reason);
    }
  }

  private SnapshotSender openSender(MessageLink link) {
    return source.openSender(
        partition -> commitLog.getPosition().getPartitionsList().contains(partition),
        chunk -> sendChunk(link, chunk));
  }

  private CompletableFuture<StateView> openView(long minimumCsn) {
    if (minimumCsn <= store.getPosition().getCsn()) {
      return CompletableFuture.completedFuture(store.openView());
    }
    CompletableFuture<StateView> future = new CompletableFuture<>();
    viewRequests.add(new ViewRequest(minimumCsn, future));
    return future;
  }
}
