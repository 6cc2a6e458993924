package io.oxbow.site;

import io.oxbow.engine.VersionVector;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.Credit;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.Upload;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the tail to the commit leader, in tentative order and only against credits. A new link
 * resumes at the leader's committed vector, so a lost block is simply sent again. Owned by the main
 * loop.
 */
final class Uploader implements MessageLink.Handler {
  /** Writes that arrive within this interval share a block, which spares the leader. */
  private static final long MIN_BLOCK_INTERVAL_MILLIS = 4;

  /** Bounds the interval that the leader asks for. */
  private static final long MAX_BLOCK_INTERVAL_MILLIS = 1_000;

  private static final long MAX_QUEUED_BYTES = 256 << 10;

  private final Environment environment;
  private final Replica replica;
  private final SiteSettings settings;
  private final ReconnectingLink connection;
  private final Runnable onEvent;
  private final Metrics.Counter uploadedWrites;
  private final Metrics.Counter uploadedBytes;

  /** What the leader had committed when the link opened; null until its first credit. */
  private @Nullable VersionVector leaderVector;

  private VersionVector sentVector = VersionVector.EMPTY;
  private long sentBytes;
  private long limitBytes;
  private long unsentWriteCount;
  private long blockIntervalMillis = MIN_BLOCK_INTERVAL_MILLIS;
  private boolean paused;

  Uploader(
      Environment environment,
      SiteIdentity identity,
      Replica replica,
      SiteSettings settings,
      Runnable onEvent) {
    this.environment = environment;
    this.replica = replica;
    this.settings = settings;
    this.onEvent = onEvent;
    connection =
        new ReconnectingLink(
            environment,
            Channel.UPLOAD,
            identity.commitNodeNames(),
            identity.siteName().hashCode(),
            this);
    Metrics metrics = environment.getMetrics();
    uploadedWrites = metrics.getCounter("site_uploaded_writes", "Writes sent to the leader");
    uploadedBytes = metrics.getCounter("site_uploaded_bytes", "Block bytes sent to the leader");
  }

  ReconnectingLink getConnection() {
    return connection;
  }

  void setEnabled(boolean enabled) {
    connection.setEnabled(enabled);
  }

  /** Reopens the link, because the node's history changed. */
  void reconnect() {
    connection.redirect("");
  }

  boolean isConnected() {
    return leaderVector != null;
  }

  /** Returns how many writes the last block left behind. */
  long getUnsentWriteCount() {
    return unsentWriteCount;
  }

  /** Sends one block if there is credit, and comes back for the next after other work has run. */
  void sendNextBlock() {
    MessageLink link = connection.getOpenLink();
    if (paused || link == null || leaderVector == null || sentBytes >= limitBytes) {
      return;
    }
    TentativeLog tail = replica.getTail();
    sentVector = tail.mergeHeldOrigins(sentVector, leaderVector, replica.getCommittedVector());
    if (sentVector.dominates(tail.getReceivedVector())) {
      return;
    }
    if (link.getQueuedBytes() >= MAX_QUEUED_BYTES) {
      pause(MIN_BLOCK_INTERVAL_MILLIS);
      return;
    }
    // The commit group knows what has committed, so the base names only what may be in flight.
    BlockBuilder builder =
        new BlockBuilder(
            sentVector.subtract(replica.getCommittedVector()),
            // A block that follows a full one is probably full too, and its last entry exceeds the
            // target.
            unsentWriteCount > 0 ? settings.siteBlockBytes() * 3 / 2 : 0);
    tail.fillBlock(builder, sentVector, settings.siteBlockBytes());
    sentVector = sentVector.merge(builder.getEnd());
    Block block = builder.build(/* allowCompression= */ true);
    unsentWriteCount = tail.countWritesAfter(sentVector);
    link.send(
        Envelope.newBuilder()
            .setUpload(Upload.newBuilder().setBlock(block).setUnsentWriteCount(unsentWriteCount)));
    sentBytes += block.getRawBytes();
    uploadedWrites.add(block.getWriteCount());
    uploadedBytes.add(block.getSerializedSize());
    pause(unsentWriteCount > 0 ? 0 : blockIntervalMillis);
  }

  void sendReport() {
    MessageLink link = connection.getOpenLink();
    if (link == null || leaderVector == null) {
      return;
    }
    link.send(
        Envelope.newBuilder()
            .setSiteReport(
                SiteReport.newBuilder()
                    .setCsn(replica.getCsn())
                    .setTentativeCount(replica.getTail().getWriteCount())
                    .setOldestAcceptTimeMillis(replica.getTail().readOldestAcceptTimeMillis())));
  }

  @Override
  public void onOpen(MessageLink link) {
    long historyId = replica.getCommitLog().getPosition().getHistoryId();
    link.send(Envelope.newBuilder().setUploadOpen(UploadOpen.newBuilder().setHistoryId(historyId)));
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case NOT_LEADER -> connection.redirect(message.getNotLeader().getLeaderName());
      case CREDIT -> handleCredit(message.getCredit());
      default -> throw new MalformedDataException(message.getBodyCase() + " on an upload link");
    }
  }

  @Override
  public void onClose(MessageLink link) {
    leaderVector = null;
    sentVector = VersionVector.EMPTY;
    sentBytes = 0;
    limitBytes = 0;
    unsentWriteCount = 0;
    onEvent.run();
  }

  private void handleCredit(Credit credit) {
    limitBytes = credit.getLimitBytes();
    blockIntervalMillis =
        Math.clamp(
            credit.getBlockIntervalMillis(), MIN_BLOCK_INTERVAL_MILLIS, MAX_BLOCK_INTERVAL_MILLIS);
    if (leaderVector == null) {
      leaderVector = Vectors.fromWire(credit.getCommitted());
      sendReport();
    }
    onEvent.run();
  }

  private void pause(long delayMillis) {
    paused = true;
    environment
        .getMainLoop()
        .schedule(
            delayMillis,
            () -> {
              paused = false;
              sendNextBlock();
            });
  }
}
