package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotSender;
import io.oxbow.replication.snapshot.SnapshotSource;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves snapshots of the node's store to its peers. Owned by the main loop. */
final class SnapshotServer {
  private record ViewRequest(long minimumCsn, CompletableFuture<StateView> future) {}

  private final CommittedStore store;
  private final CommitLog commitLog;
  private final SnapshotSource source;
  private final Map<MessageLink, SnapshotSender> senders = new HashMap<>();
  private final List<ViewRequest> viewRequests = new ArrayList<>();

  SnapshotServer(
      Environment environment,
      CommittedStore store,
      CommitLog commitLog,
      EventLoop storeLoop,
      SiteSettings settings) {
    this.store = store;
    this.commitLog = commitLog;
    source =
        new SnapshotSource(
            environment, environment.getMainLoop(), storeLoop, settings.snapshot(), this::openView);
  }

  void handleRequest(MessageLink link, SnapshotRequest request) {
    senders.computeIfAbsent(link, this::openSender).onRequest(request);
  }

  void handleLinkClosed(MessageLink link) {
    SnapshotSender sender = senders.remove(link);
    if (sender != null) {
      sender.close();
    }
  }

  /** Returns whether a peer waits for the store to reach a CSN. */
  boolean hasViewRequests() {
    return !viewRequests.isEmpty();
  }

  void completeViewRequests() {
    for (int index = viewRequests.size() - 1; index >= 0; index--) {
      if (viewRequests.get(index).minimumCsn() <= store.getPosition().getCsn()) {
        StateView view = store.openView();
        if (!viewRequests.remove(index).future().complete(view)) {
          view.close();
        }
      }
    }
  }

  private SnapshotSender openSender(MessageLink link) {
    return source.openSender(
        partition -> commitLog.getPosition().getPartitionsList().contains(partition),
        link::getMessageBytes,
        chunk -> {
          SnapshotChunk.Builder marked = chunk.toBuilder();
          commitLog.getUnprotectedAfterCsn().ifPresent(marked::setUnprotectedAfterCsn);
          link.send(Envelope.newBuilder().setSnapshotChunk(marked));
        });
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
