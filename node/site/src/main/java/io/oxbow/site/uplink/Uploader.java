package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.PathEstimate;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.Credit;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.Upload;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.replication.wire.UploadRedirect;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.peer.ReconnectingLink;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the tail to any commit member, in tentative order and only against credits. A new link
 * resumes at the member's committed vector, so a lost block is simply sent again. Owned by the main
 * loop.
 */
public final class Uploader implements MessageLink.Handler {
  /** Writes that arrive within this interval share a block, which spares the leader. */
  private static final long MIN_BLOCK_INTERVAL_MILLIS = 4;

  /** Bounds the interval that the leader asks for. */
  private static final long MAX_BLOCK_INTERVAL_MILLIS = 1_000;

  private static final long MAX_QUEUED_BYTES = 256 << 10;

  /** Compressing a full block takes 2 ms, for which no request should wait. */
  private static final int MIN_ENCODER_BYTES = 32 << 10;

  private static final int MAX_ENCODING_COUNT = 2;

  private final Environment environment;
  private final UploadSource source;
  private final ReconnectingLink connection;

  /** Compresses large blocks, in their order. */
  private final Executor encoder;

  private final Runnable onEvent;
  private final Metrics.Counter uploadedWrites;
  private final Metrics.Counter uploadedBytes;
  private final Metrics.Counter columnBlocks;

  /** Whether the link has had its first credit. */
  private boolean credited;

  private long sentBytes;
  private long limitBytes;
  private long unsentWriteCount;
  private long sentWriteCount;
  private long delayMillis;
  private UploadDelay delay = new UploadDelay(0);
  private long blockIntervalMillis = MIN_BLOCK_INTERVAL_MILLIS;
  private int encodingCount;
  private boolean paused;

  public Uploader(
      Environment environment,
      SiteIdentity identity,
      UploadSource source,
      PathEstimate path,
      Executor encoder,
      Runnable onEvent) {
    this.environment = environment;
    this.source = source;
    this.encoder = encoder;
    this.onEvent = onEvent;
    connection =
        new ReconnectingLink(
            environment,
            Channel.UPLOAD,
            identity.commitNodeNames(),
            identity.siteName().hashCode(),
            this,
            path);
    Metrics metrics = environment.getMetrics();
    uploadedWrites = metrics.getCounter("site_uploaded_writes", "Writes sent to the leader");
    uploadedBytes = metrics.getCounter("site_uploaded_bytes", "Block bytes sent to the leader");
    columnBlocks = metrics.getCounter("site_column_blocks", "Uploaded blocks in column format");
  }

  public ReconnectingLink getConnection() {
    return connection;
  }

  public void setEnabled(boolean enabled) {
    connection.setEnabled(enabled);
  }

  /** Reopens the link, because the node's history changed. */
  void reconnect() {
    connection.redirect("");
  }

  public boolean isConnected() {
    return credited;
  }

  /** Returns how many writes the last block left behind. */
  long getUnsentWriteCount() {
    return unsentWriteCount;
  }

  /** Sends one block if there is credit, and comes back for the next after other work has run. */
  public void sendNextBlock() {
    MessageLink link = connection.getOpenLink();
    if (paused
        || link == null
        || !credited
        || sentBytes >= limitBytes
        || encodingCount >= MAX_ENCODING_COUNT
        || !source.hasUnsentWrites()) {
      return;
    }
    if (link.getQueuedBytes() >= MAX_QUEUED_BYTES) {
      pause(MIN_BLOCK_INTERVAL_MILLIS);
      return;
    }
    UploadSource.PendingBlock pending = source.takeBlock(link.getMessageBytes(Integer.MAX_VALUE));
    unsentWriteCount = pending.unsentWriteCount();
    sentWriteCount += pending.writeCount();
    sentBytes += pending.rawBytes();
    Upload.Builder upload =
        Upload.newBuilder()
            .setUnsentWriteCount(unsentWriteCount)
            .setTotalWriteCount(sentWriteCount + unsentWriteCount);
    if (encodingCount == 0 && pending.rawBytes() < MIN_ENCODER_BYTES) {
      sendBlock(link, upload, pending.encoder().get());
    } else {
      encodeBlock(link, upload, pending);
    }
    pause(unsentWriteCount > 0 ? 0 : blockIntervalMillis);
  }

  private void encodeBlock(
      MessageLink link, Upload.Builder upload, UploadSource.PendingBlock pending) {
    encodingCount++;
    encoder.execute(
        () -> {
          Block block = pending.encoder().get();
          environment
              .getMainLoop()
              .execute(
                  () -> {
                    encodingCount--;
                    sendBlock(link, upload, block);
                    sendNextBlock();
                  });
        });
  }

  /** A link that has closed meanwhile drops the block, and the next one starts the upload again. */
  private void sendBlock(MessageLink link, Upload.Builder upload, Block block) {
    link.send(Envelope.newBuilder().setUpload(upload.setBlock(block)));
    uploadedWrites.add(block.getWriteCount());
    uploadedBytes.add(block.getSerializedSize());
    columnBlocks.add(block.getHasColumns() ? 1 : 0);
  }

  public void sendReport() {
    MessageLink link = connection.getOpenLink();
    if (link == null || !credited) {
      return;
    }
    link.send(Envelope.newBuilder().setSiteReport(createReport().setSentMillis(getNowMillis())));
  }

  /** Also reports over {@code feedLink}, while the upload's reports wait behind its blocks. */
  void sendOverdueReport(@Nullable MessageLink feedLink) {
    if (credited
        && feedLink != null
        && feedLink.hasProtocol(LinkProtocol.RELEASE_0_7)
        && delay.isReportOverdue(getNowMillis())) {
      SiteReport.Builder report =
          createReport().setTotalWriteCount(sentWriteCount + source.countUnsentWrites());
      feedLink.send(Envelope.newBuilder().setSiteReport(report));
    }
  }

  /** Returns how long a block currently waits on its way to the member. */
  long getDelayMillis() {
    return credited ? delayMillis : 0;
  }

  /** Updates {@link #getDelayMillis}. {@code feedLink} shares the downlink with the receipts. */
  void measureDelay(@Nullable MessageLink feedLink) {
    MessageLink link = connection.getOpenLink();
    // A member of the previous release sends no receipts.
    delayMillis =
        link == null || !link.hasProtocol(LinkProtocol.RELEASE_0_7)
            ? 0
            : delay.getDelayMillis(
                getNowMillis(), feedLink != null && feedLink.isMessageArriving());
  }

  private SiteReport.Builder createReport() {
    return source.createReport().toBuilder().setUploadDelayMillis(getDelayMillis());
  }

  private long getNowMillis() {
    return environment.getClock().getMonotonicMillis();
  }

  @Override
  public void onOpen(MessageLink link) {
    long historyId = source.getHistoryId();
    link.send(Envelope.newBuilder().setUploadOpen(UploadOpen.newBuilder().setHistoryId(historyId)));
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case UPLOAD_REDIRECT -> followRedirect(message.getUploadRedirect());
      case REPORT_RECEIPT -> delay.recordReceipt(message.getReportReceipt(), getNowMillis());
      case CREDIT -> handleCredit(message.getCredit());
      default -> throw new MalformedDataException(message.getBodyCase() + " on an upload link");
    }
  }

  @Override
  public void onClose(MessageLink link) {
    credited = false;
    sentBytes = 0;
    limitBytes = 0;
    unsentWriteCount = 0;
    onEvent.run();
  }

  private void followRedirect(UploadRedirect redirect) {
    String memberName = redirect.getMemberName();
    switch (redirect.getKind()) {
      case OFFERED -> connection.prepareSwitch(memberName, /* isRequired= */ false);
      case REQUIRED -> connection.prepareSwitch(memberName, /* isRequired= */ true);
      case CLOSED, UNRECOGNIZED -> connection.redirect(memberName);
    }
  }

  private void handleCredit(Credit credit) {
    limitBytes = credit.getLimitBytes();
    blockIntervalMillis =
        Math.clamp(
            credit.getBlockIntervalMillis(), MIN_BLOCK_INTERVAL_MILLIS, MAX_BLOCK_INTERVAL_MILLIS);
    if (!credited) {
      credited = true;
      delay = new UploadDelay(getNowMillis());
      delayMillis = 0;
      source.restartUpload(Vectors.fromWire(credit.getCommitted()));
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
