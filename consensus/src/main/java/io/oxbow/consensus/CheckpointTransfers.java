package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Channel;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checkpoint transfer in both directions, on links and a loop of its own so that it never delays
 * Raft. The Raft loop calls the methods here, and they pass the work to the checkpoint loop.
 */
final class CheckpointTransfers {
  /** What transfers need from the member. Called on the Raft loop. */
  interface Host {
    /** Describes the log through the applied {@code index}; null if the log may not hold it. */
    @Nullable LogBase describeAppliedPrefix(long index);

    /** The incoming directory holds the synced state at {@code base}. */
    void onCheckpointFetched(LogBase base);
  }

  private final MemberContext context;
  private final long historyId;
  private final PeerLinks links;
  private final CheckpointSource source;

  // Owned by the checkpoint loop.
  private @Nullable CheckpointFetch fetch;
  private boolean closed;

  // Owned by the Raft loop.
  private final Host host;
  private long fetchId;
  private boolean fetching;

  CheckpointTransfers(MemberContext context, long historyId, Host host) {
    this.context = context;
    this.historyId = historyId;
    this.host = host;
    this.links =
        new PeerLinks(context, Channel.CATCH_UP, context.checkpointLoop(), this::handleMessage);
    this.source = new CheckpointSource(context, host, this::sendMessage);
  }

  static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  void start() {
    context
        .checkpointLoop()
        .execute(
            () -> {
              source.discardCheckpoint();
              links.start();
              runTick();
            });
  }

  boolean isFetching() {
    return fetching;
  }

  /** Returns the highest index that may be truncated without stranding a fetching member. */
  long getTruncationLimit() {
    return source.getTruncationLimit();
  }

  /** Starts to fetch from {@code peer}, unless a fetch is under way. A stalled one ends itself. */
  void startFetch(String peer) {
    if (fetching) {
      return;
    }
    fetching = true;
    long id = ++fetchId;
    Consumer<@Nullable LogBase> onEnd =
        base -> {
          stopFetch();
          context.raftLoop().execute(() -> finishFetch(id, base));
        };
    context
        .checkpointLoop()
        .execute(
            () -> {
              links.setTargets(List.of(peer));
              fetch = new CheckpointFetch(context, peer, this::sendMessage, onEnd);
            });
  }

  /** Stops serving a checkpoint that the log no longer continues. */
  void discardOutgoingCheckpoint() {
    context.checkpointLoop().execute(source::discardCheckpoint);
  }

  void cancelFetch() {
    if (fetching) {
      fetching = false;
      context
          .checkpointLoop()
          .execute(
              () -> {
                stopFetch();
                context.disk().delete(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY);
              });
    }
  }

  /** Calls {@code onClosed} once transfers no longer use the disk. */
  void close(Runnable onClosed) {
    fetching = false;
    context
        .checkpointLoop()
        .execute(
            () -> {
              closed = true;
              stopFetch();
              links.close();
              onClosed.run();
            });
  }

  private void finishFetch(long id, @Nullable LogBase base) {
    if (fetching && id == fetchId) {
      fetching = false;
      if (base != null) {
        host.onCheckpointFetched(base);
      }
    }
  }

  private void stopFetch() {
    if (fetch != null) {
      fetch.close();
      fetch = null;
      links.setTargets(List.of());
    }
  }

  private void runTick() {
    if (closed) {
      return;
    }
    source.runTick();
    if (fetch != null) {
      fetch.runTick(links.isConnected(fetch.getPeer()));
    }
    context.checkpointLoop().schedule(context.getHeartbeatMillis(), this::runTick);
  }

  private void sendMessage(String peer, TransferMessage.Builder message) {
    links.send(peer, WireFormat.encodeMessage(message.setHistoryId(historyId).build()));
  }

  private void handleMessage(String peer, byte[] bytes) {
    TransferMessage message = WireFormat.decodeTransferMessage(bytes);
    if (message.getHistoryId() != historyId) {
      return;
    }
    if (message.hasManifestRequest()) {
      source.handleManifestRequest(peer);
    } else if (message.hasChunkRequest()) {
      source.handleChunkRequest(peer, message.getChunkRequest());
    } else if (fetch != null && fetch.getPeer().equals(peer)) {
      fetch.handleResponse(message);
    }
  }
}
