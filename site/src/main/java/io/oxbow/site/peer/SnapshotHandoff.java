package io.oxbow.site.peer;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.snapshot.SnapshotRelay;
import io.oxbow.replication.snapshot.SnapshotSender;
import io.oxbow.replication.snapshot.SnapshotSource;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.replica.ChangeList;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.FrameApplier;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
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
    /** The frames received so far are being applied, so that the store has one known position. */
    DRAINING,
    TRANSFERRING,
    /** The store has the snapshot, and the commit log has yet to restart from it. */
    INSTALLED
  }

  private record ViewRequest(long minimumCsn, CompletableFuture<StateView> future) {}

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

  /** Present while the commit group is the source. A peer that is one serves the others itself. */
  private @Nullable SnapshotRelay<MessageLink> relay;

  private Position target = Position.getDefaultInstance();

  private long refusedHistoryId;

  public SnapshotHandoff(
      Environment environment,
      Disk disk,
      SiteStorage storage,
      Replica.Parts parts,
      EventLoop storeLoop,
      SiteSettings settings,
      Listener listener) {
    this.storage = storage;
    this.store = storage.getStore();
    this.commitLog = parts.commitLog();
    this.applier = parts.applier();
    this.settings = settings;
    this.mainLoop = environment.getMainLoop();
    this.storeLoop = storeLoop;
    this.listener = listener;
    receiver =
        new SnapshotReceiver(
            environment, disk, store, mainLoop, storeLoop, settings.snapshot(), this);
    source =
        new SnapshotSource(environment, mainLoop, storeLoop, settings.snapshot(), this::openView);
    installedSnapshots =
        environment.getMetrics().getCounter("site_installed_snapshots", "Snapshots installed");
  }

  /** Returns whether a handoff is in progress, during which the node takes no frames. */
  public boolean isReceiving() {
    return state != State.IDLE;
  }

  public boolean isSource(MessageLink link) {
    return link.equals(sourceLink);
  }

  public long getFollowedHistoryId() {
    return settings.getFollowedHistoryId();
  }

  /** Returns whether this node may take the committed state of a replica at {@code position}. */
  public boolean mayFollow(Position position) {
    return new HistoryRule(settings.getFollowedHistoryId())
        .mayFollow(commitLog.getPosition(), position);
  }

  /** Returns why this node may not follow the history of {@code link}, or null if it may. */
  public @Nullable String findHistoryRefusal(MessageLink link) {
    return refusalsByLink.get(link);
  }

  public void describe(Map<String, Object> details) {
    details.put("receiving_snapshot", isReceiving());
    if (refusedHistoryId != 0) {
      details.put("refused_history_id", Long.toHexString(refusedHistoryId));
    }
  }

  public void handleMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case SNAPSHOT_REQUIRED -> handleOffer(link, message.getSnapshotRequired().getTarget());
      case HISTORY_UNAUTHORIZED -> {
        long historyId = message.getHistoryUnauthorized().getHistoryId();
        refuseHistory(
            link,
            historyId,
            "the restored history awaits `oxbow admin authorize-history %016x`"
                .formatted(historyId));
      }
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
    if (relay != null) {
      relay.removePeer(link);
    }
    if (link.equals(sourceLink)) {
      stopReceiving();
    }
  }

  /**
   * Offers the snapshot that is arriving to a node of this site that is at the same position, and
   * so needs the same chunks.
   *
   * @return whether an offer was sent
   */
  boolean offerRelay(MessageLink link, PeerState peer) {
    Position own = commitLog.getPosition();
    if (relay == null
        || !peer.isSameSite()
        || peer.isReceivingSnapshot()
        || !Replica.isSameLineage(own, peer.getPosition())
        || own.getCsn() != peer.getPosition().getCsn()) {
      return false;
    }
    relay.addPeer(link, chunk -> sendChunk(link, chunk));
    link.send(
        Envelope.newBuilder().setSnapshotRequired(SnapshotRequired.newBuilder().setTarget(target)));
    return true;
  }

  /** Continues whatever waited for frames to be applied. */
  public void advance() {
    if (state == State.DRAINING || !viewRequests.isEmpty()) {
      applier.collapseFullQueue();
    }
    MessageLink link = sourceLink;
    if (state == State.DRAINING && link != null && applier.isIdle()) {
      state = State.TRANSFERRING;
      if (target.getHistoryId() != commitLog.getPosition().getHistoryId()) {
        storage.discardEntries(applier.getLatestPrefix().getSetReader().readCommittedVector());
      }
      if (link.getPeerSite().equals(Catalog.HEADQUARTERS)) {
        relay = new SnapshotRelay<>(target.getHistoryId(), settings.snapshot());
      }
      receiver.startTransfer(
          target, request -> link.send(Envelope.newBuilder().setSnapshotRequest(request)));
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
    if (relay != null) {
      relay.finishRounds();
      relay = null;
    }
    listener.onSnapshotInstalled(previous, prefix.getPosition());
  }

  private void handleChunk(MessageLink link, SnapshotChunk chunk) {
    if (!link.equals(sourceLink)) {
      return;
    }
    if (chunk.getRefusal() == SnapshotChunk.Refusal.WITHDRAWN) {
      stopReceiving();
    } else if (state == State.TRANSFERRING) {
      receiver.onChunk(chunk);
      if (relay != null) {
        relay.addChunk(chunk);
      }
    }
  }

  private void handleRequest(MessageLink link, SnapshotRequest request) {
    if (relay == null || !relay.handleRequest(link, request)) {
      senders.computeIfAbsent(link, this::openSender).onRequest(request);
    }
  }

  /** Leaves the source. An installation that has begun goes on. */
  private void stopReceiving() {
    sourceLink = null;
    if (state == State.DRAINING || (state == State.TRANSFERRING && receiver.stopTransfer())) {
      endWithoutSnapshot();
    }
  }

  private void endWithoutSnapshot() {
    state = State.IDLE;
    if (relay != null) {
      relay.withdrawOffer();
      relay = null;
    }
  }

  private static void sendChunk(MessageLink link, SnapshotChunk chunk) {
    link.send(Envelope.newBuilder().setSnapshotChunk(chunk));
  }

  private void handleOffer(MessageLink link, Position offered) {
    if (isReceiving()) {
      return;
    }
    Position own = commitLog.getPosition();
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
    state = State.DRAINING;
    sourceLink = link;
    target = offered;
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
