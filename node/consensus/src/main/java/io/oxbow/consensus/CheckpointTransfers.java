package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import io.oxbow.consensus.SenderSelector.Sender;
import io.oxbow.consensus.wire.DownloadProgress;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestRequest;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Channel;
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

    /** The full copy at {@code index} needs {@code missingBytes} more free space. */
    void onSpaceShortage(long index, long missingBytes);
  }

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfers.class);

  private final MemberContext context;
  private final long historyId;
  private final GroupLinks links;
  private final ChunkSender chunks;
  private final CheckpointSource source;

  // Owned by the checkpoint loop.
  private @Nullable CheckpointFetch fetch;
  private boolean closed;

  private volatile boolean isolated;
  private volatile boolean neededForQuorum;

  // Owned by the Raft loop.
  private final Host host;
  private final PeerReports peerReports;
  private final SenderSelector senders;
  private long fetchId;
  private boolean fetching;

  /** The checkpoint that is being fetched; null before its manifest. */
  private @Nullable Manifest incomingManifest;

  CheckpointTransfers(MemberContext context, long historyId, PeerReports peerReports, Host host) {
    this.context = context;
    this.historyId = historyId;
    this.host = host;
    this.peerReports = peerReports;
    this.senders = new SenderSelector(peerReports);
    this.links =
        new GroupLinks(context, Channel.CATCH_UP, context.checkpointLoop(), this::handleMessage);
    this.chunks = new ChunkSender(context, historyId, links::send);
    this.source = new CheckpointSource(context, host, this::sendMessage, chunks);
  }

  static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  void start(long appliedIndex) {
    context
        .checkpointLoop()
        .execute(
            () -> {
              source.recoverCheckpoints(appliedIndex);
              links.start();
              runTick();
            });
  }

  boolean isFetching() {
    return fetching;
  }

  /** Returns the applied index of the checkpoint that is being fetched, if it is known. */
  @Nullable Long getIncomingIndex() {
    return fetching && incomingManifest != null ? incomingManifest.getBase().getIndex() : null;
  }

  /** Returns the highest index that may be truncated without stranding a fetching member. */
  long getTruncationLimit() {
    return source.getTruncationLimit();
  }

  void setIsolated(boolean isolated) {
    this.isolated = isolated;
  }

  void setNeededForQuorum(boolean neededForQuorum) {
    this.neededForQuorum = neededForQuorum;
  }

  void handleReport(String peer, Report report) {
    if (!report.getIsDownloading() && source.hasCheckpoints()) {
      context.checkpointLoop().execute(() -> source.releaseCheckpoint(peer));
    }
  }

  /**
   * Starts to fetch a checkpoint at or after {@code minimumIndex}, if a sender is worth asking. It
   * is incremental if possible. No fetch may be under way; a stalled one ends itself.
   */
  void startFetch(
      @Nullable String leader, Membership ownMembership, long minimumIndex, boolean allowsFull) {
    long position = context.checkpointStore().getDurablePosition();
    List<String> peers =
        peerReports.findLatestMembership(ownMembership).getVotersList().stream()
            .filter(name -> !name.equals(context.name()))
            .toList();
    Sender sender = senders.selectSender(leader, peers, position > 0, allowsFull);
    if (sender == null) {
      return;
    }
    LOG.info(
        "{} asks {} for {} checkpoint at index {} or later",
        context.name(),
        sender.name(),
        sender.isIncremental() ? "an incremental" : "a full",
        minimumIndex);
    ManifestRequest request =
        ManifestRequest.newBuilder()
            .setMinimumIndex(minimumIndex)
            .setAfterPosition(sender.isIncremental() ? position : 0)
            .build();
    launchFetch(
        sender, request, 0, () -> startFetch(leader, ownMembership, minimumIndex, allowsFull));
  }

  /**
   * Continues the download of an earlier process. The log may have passed that checkpoint, but an
   * incremental one can follow it.
   */
  void resumeFetch(DownloadProgress progress) {
    ManifestRequest request =
        ManifestRequest.newBuilder().setResumedCheckpointId(progress.getCheckpointId()).build();
    launchFetch(new Sender(progress.getPeer(), false), request, progress.getSavedBytes(), () -> {});
  }

  /** Stops serving a checkpoint that the log no longer continues. */
  void discardOutgoingCheckpoint() {
    context.checkpointLoop().execute(source::discardCheckpoints);
  }

  void cancelFetch() {
    senders.resetFailures();
    if (fetching) {
      fetching = false;
      context.checkpointLoop().execute(this::stopFetch);
      deleteIncomingCheckpoint();
    }
  }

  /** Passes through both loops, so that it follows every earlier use of the files. */
  void deleteIncomingCheckpoint() {
    Runnable deletion = () -> IncomingCheckpoint.deleteFiles(context.disk());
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
              chunks.close(() -> context.verificationLoop().execute(onClosed));
            });
  }

  private void launchFetch(
      Sender sender, ManifestRequest request, long resumedBytes, Runnable onRefusal) {
    fetching = true;
    incomingManifest = null;
    FetchListener listener = new FetchListener(++fetchId, sender, onRefusal);
    context
        .checkpointLoop()
        .execute(
            () -> {
              links.setTargets(List.of(sender.name()));
              fetch =
                  new CheckpointFetch(
                      context, sender.name(), request, resumedBytes, this::sendMessage, listener);
            });
  }

  private void finishFetch(Sender sender, @Nullable LogBase base) {
    fetching = false;
    if (base == null) {
      senders.recordFailure(sender);
      return;
    }
    senders.resetFailures();
    LOG.info("{} has verified the checkpoint at index {}", context.name(), base.getIndex());
    if (incomingManifest != null && incomingManifest.getAfterPosition() > 0) {
      context.incrementCounter(
          "consensus_incremental_checkpoints", "Fetched checkpoints that held only changes");
    }
    host.onCheckpointFetched(base);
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
      fetch.runTick(
          links.isConnected(fetch.getPeer()),
          links.isReceiving(fetch.getPeer()),
          isolated,
          neededForQuorum);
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
      source.handleManifestRequest(peer, message.getManifestRequest());
    } else if (message.hasChunkRequest()) {
      source.handleChunkRequest(peer, message.getChunkRequest());
    } else if (message.hasDamageReport()) {
      source.handleDamageReport(peer, message.getDamageReport());
    } else if (fetch != null && fetch.getPeer().equals(peer)) {
      fetch.handleResponse(message);
    }
  }

  /** Passes the events of one fetch from the checkpoint loop to the Raft loop. */
  private final class FetchListener implements CheckpointFetch.Listener {
    private final long id;
    private final Sender sender;
    private final Runnable onRefusal;

    FetchListener(long id, Sender sender, Runnable onRefusal) {
      this.id = id;
      this.sender = sender;
      this.onRefusal = onRefusal;
    }

    @Override
    public void onManifest(Manifest manifest) {
      runIfCurrent(() -> incomingManifest = manifest);
    }

    @Override
    public void onRefusal() {
      stopFetch();
      runIfCurrent(
          () -> {
            fetching = false;
            senders.recordRefusal(sender.name());
            onRefusal.run();
          });
    }

    @Override
    public void onShortage(long missingBytes) {
      runIfCurrent(
          () -> host.onSpaceShortage(Objects.requireNonNull(getIncomingIndex()), missingBytes));
    }

    @Override
    public void onEnd(@Nullable LogBase base) {
      stopFetch();
      runIfCurrent(() -> finishFetch(sender, base));
    }

    private void runIfCurrent(Runnable action) {
      context
          .raftLoop()
          .execute(
              () -> {
                if (fetching && id == fetchId) {
                  action.run();
                }
              });
    }
  }
}
