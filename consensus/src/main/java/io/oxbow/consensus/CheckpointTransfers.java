package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfers.class);

  /** The leader's checkpoint is the most recent one, and one failure may be the link's. */
  private static final int LEADER_ATTEMPT_COUNT = 2;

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
  private @Nullable String lastLeader;
  private int failedFetchCount;

  /** The applied index of the checkpoint that is being fetched; null before its manifest. */
  private @Nullable Long incomingIndex;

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

  /** Returns the applied index of the checkpoint that is being fetched, if it is known. */
  @Nullable Long getIncomingIndex() {
    return fetching ? incomingIndex : null;
  }

  /** Returns the highest index that may be truncated without stranding a fetching member. */
  long getTruncationLimit() {
    return source.getTruncationLimit();
  }

  /**
   * Starts to fetch a checkpoint at or after {@code minimumIndex}, unless a fetch is under way. A
   * stalled one ends itself.
   */
  void startFetch(@Nullable String leader, List<String> voters, long minimumIndex) {
    String peer = fetching ? null : selectSender(leader, voters);
    if (peer == null) {
      return;
    }
    LOG.info(
        "{} asks {} for a checkpoint at index {} or later", context.name(), peer, minimumIndex);
    fetching = true;
    incomingIndex = null;
    FetchListener listener = new FetchListener(++fetchId);
    context
        .checkpointLoop()
        .execute(
            () -> {
              links.setTargets(List.of(peer));
              fetch = new CheckpointFetch(context, peer, minimumIndex, this::sendMessage, listener);
            });
  }

  /** Stops serving a checkpoint that the log no longer continues. */
  void discardOutgoingCheckpoint() {
    context.checkpointLoop().execute(source::discardCheckpoint);
  }

  void cancelFetch() {
    if (fetching) {
      fetching = false;
      context.checkpointLoop().execute(this::stopFetch);
      deleteIncomingCheckpoint();
    }
  }

  /** Passes through both loops, so that it follows every earlier use of the files. */
  void deleteIncomingCheckpoint() {
    Runnable deletion = () -> context.disk().delete(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY);
    context.checkpointLoop().execute(() -> context.verificationLoop().execute(deletion));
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
              context.verificationLoop().execute(onClosed);
            });
  }

  /** Returns the leader at first, and the other voters in turn while fetches fail. */
  private @Nullable String selectSender(@Nullable String leader, List<String> voters) {
    if (!Objects.equals(leader, lastLeader)) {
      lastLeader = leader;
      failedFetchCount = 0;
    }
    List<String> senders = new ArrayList<>(voters);
    if (leader != null) {
      senders.remove(leader);
      senders.addAll(0, Collections.nCopies(LEADER_ATTEMPT_COUNT, leader));
    }
    senders.removeIf(context.name()::equals);
    return senders.isEmpty() ? null : senders.get(failedFetchCount % senders.size());
  }

  private void finishFetch(long id, @Nullable LogBase base) {
    if (fetching && id == fetchId) {
      fetching = false;
      failedFetchCount = base == null ? failedFetchCount + 1 : 0;
      if (base != null) {
        LOG.info("{} has verified the checkpoint at index {}", context.name(), base.getIndex());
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
      fetch.runTick(links.isConnected(fetch.getPeer()), links.isReceiving(fetch.getPeer()));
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
      source.handleManifestRequest(peer, message.getManifestRequest().getMinimumIndex());
    } else if (message.hasChunkRequest()) {
      source.handleChunkRequest(peer, message.getChunkRequest());
    } else if (message.hasDamageReport()) {
      source.handleDamageReport(message.getDamageReport());
    } else if (fetch != null && fetch.getPeer().equals(peer)) {
      fetch.handleResponse(message);
    }
  }

  /** Passes the events of one fetch from the checkpoint loop to the Raft loop. */
  private final class FetchListener implements CheckpointFetch.Listener {
    private final long id;

    FetchListener(long id) {
      this.id = id;
    }

    @Override
    public void onManifest(long appliedIndex) {
      context
          .raftLoop()
          .execute(
              () -> {
                if (id == fetchId) {
                  incomingIndex = appliedIndex;
                }
              });
    }

    @Override
    public void onEnd(@Nullable LogBase base) {
      stopFetch();
      context.raftLoop().execute(() -> finishFetch(id, base));
    }
  }
}
