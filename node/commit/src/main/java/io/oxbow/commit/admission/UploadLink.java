package io.oxbow.commit.admission;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.execution.prepare.BlockPreparer;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Credit;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.ForwardedBlock;
import io.oxbow.replication.wire.ReportReceipt;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.Upload;
import io.oxbow.replication.wire.UploadEvent;
import io.oxbow.replication.wire.UploadRedirect;
import io.oxbow.replication.wire.UploadStart;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A site's open upload at any member. It keeps each block until a leader has executed it. Its
 * credit is a window beyond what has been executed, so credit that a site does not use takes
 * nothing from the others. Owned by the main loop.
 */
final class UploadLink {
  /** The most that a block's vectors add to its payload. */
  private static final int MAX_BLOCK_OVERHEAD_BYTES = 256 << 10;

  /** Bounds the leader's summaries, which repeat every site's report in one message. */
  private static final int MAX_REPORT_BYTES = 8 << 10;

  /** Credit is granted in steps of at least this fraction of the window. */
  private static final int GRANTS_PER_WINDOW = 8;

  /** A block that is released this long after its arrival has waited for other backlogs. */
  private static final long MIN_WAIT_MILLIS = 1_000;

  private final Clock clock;
  private final long id;
  private final MessageLink link;
  private final String replicaSet;
  private final AdmissionSettings settings;
  private final UploadForwarder forwarder;
  private final BlockPreparer.UploadStream stream;
  private final Queue<ForwardedBlock> forwardedBlocks = new ArrayDeque<>();
  private long receivedBytes;
  private long executedBytes;
  private long limitBytes;

  /** The size of the unexecuted blocks, each counted as the larger of its raw and wire sizes. */
  private long heldBytes;

  private boolean isBacklogged;
  private boolean hadUnsentWrites;

  UploadLink(
      Clock clock,
      long id,
      MessageLink link,
      String replicaSet,
      AdmissionSettings settings,
      UploadForwarder forwarder,
      BlockPreparer preparer) {
    this.clock = clock;
    this.id = id;
    this.link = link;
    this.replicaSet = replicaSet;
    this.settings = settings;
    this.forwarder = forwarder;
    this.stream = preparer.openStream(replicaSet);
  }

  long getId() {
    return id;
  }

  MessageLink getLink() {
    return link;
  }

  int getForwardedBlockCount() {
    return forwardedBlocks.size();
  }

  boolean isBacklogged() {
    return isBacklogged;
  }

  void sendRedirect(String memberName, UploadRedirect.Kind kind) {
    if (kind == UploadRedirect.Kind.OFFERED && !link.hasProtocol(LinkProtocol.RELEASE_0_7)) {
      return;
    }
    link.send(
        Envelope.newBuilder()
            .setUploadRedirect(
                UploadRedirect.newBuilder().setMemberName(memberName).setKind(kind)));
  }

  /** Sends the first credit, with the vector at which the upload resumes. */
  void sendFirstCredit(VersionVector committed) {
    limitBytes = settings.enabled() ? computeWindowBytes() : Long.MAX_VALUE;
    sendCredit(Credit.newBuilder().setCommitted(Vectors.toWire(committed)));
  }

  /** Starts the upload in the leader's session, with the blocks that earlier ones left open. */
  void forwardStart() {
    UploadStart.Builder start =
        UploadStart.newBuilder()
            .setNodeName(link.getPeerName())
            .setSite(link.getPeerSite())
            .setReplicaSet(replicaSet)
            .setBacklogAgeMillis(stream.getBacklog().getAgeMillis());
    forwarder.addEvent(createEvent().setStart(start));
    forwardedBlocks.forEach(block -> forwarder.addEvent(createEvent().setBlock(block)));
  }

  void forwardReport(SiteReport report, long nowMillis) {
    checkReportSize(report);
    forwarder.addEvent(createEvent().setReport(report));
    // Receipts that the site does not read must not accumulate here.
    if (report.hasSentMillis() && link.getQueuedBytes() == 0) {
      link.send(
          Envelope.newBuilder()
              .setReportReceipt(
                  ReportReceipt.newBuilder()
                      .setSentMillis(report.getSentMillis())
                      .setArrivalMillis(nowMillis)));
    }
  }

  static void checkReportSize(SiteReport report) {
    if (report.getSerializedSize() > MAX_REPORT_BYTES) {
      throw new MalformedDataException(
          "site report of " + report.getSerializedSize() + " bytes exceeds " + MAX_REPORT_BYTES);
    }
  }

  void receiveUpload(Upload upload) {
    int rawBytes = upload.getBlock().getRawBytes();
    int wireBytes = upload.getBlock().getSerializedSize();
    if (rawBytes < 1
        || rawBytes > Blocks.MAX_RAW_BYTES
        || wireBytes > rawBytes + MAX_BLOCK_OVERHEAD_BYTES) {
      throw new MalformedDataException(
          "block of " + wireBytes + " bytes declares raw_bytes " + rawBytes);
    }
    if (upload.getBlock().getHasPartialEntry()) {
      throw new MalformedDataException("block sets has_partial_entry, which only a leader may");
    }
    if (receivedBytes >= limitBytes
        || (settings.enabled()
            && heldBytes > settings.backlogWindowBytes() + Blocks.MAX_RAW_BYTES)) {
      throw new MalformedDataException(
          "block starts at byte " + receivedBytes + ", beyond the credit of " + limitBytes);
    }
    // A site that claims no backlog, but fills more than the live window, has one.
    isBacklogged =
        Long.compareUnsigned(upload.getUnsentWriteCount(), settings.liveMaxUnsentWrites()) > 0
            || heldBytes >= settings.liveWindowBytes();
    byte[] payload = upload.getBlock().toByteArray();
    ForwardedBlock block =
        ForwardedBlock.newBuilder()
            .setPayload(UnsafeByteOperations.unsafeWrap(payload))
            .setRawBytes(rawBytes)
            .setBacklogWriteCount(
                isBacklogged ? Math.clamp(upload.getUnsentWriteCount(), 1, Integer.MAX_VALUE) : 0)
            .setUnsentWriteCount(Math.clamp(upload.getUnsentWriteCount(), 0, Integer.MAX_VALUE))
            .setTotalWriteCount(upload.getTotalWriteCount())
            .build();
    // The last blocks of a backlog take the live lane, but are too large to go without hints.
    boolean isLive = !isBacklogged && !hadUnsentWrites && upload.getUnsentWriteCount() == 0;
    hadUnsentWrites = upload.getUnsentWriteCount() != 0;
    receivedBytes += rawBytes;
    heldBytes += getHeldBytes(block);
    stream.getBacklog().setUnsentWriteCount(block.getBacklogWriteCount());
    if (settings.enabled()) {
      long arrivalMillis = clock.getMonotonicMillis();
      stream.addBlock(payload, isLive, () -> forwardPreparedBlock(block, arrivalMillis));
    } else {
      forwardBlock(block);
    }
    grantCredit();
  }

  /** Releases the oldest forwarded block. */
  void recordExecution() {
    ForwardedBlock block = forwardedBlocks.poll();
    if (block == null) {
      throw new MalformedDataException("upload " + id + " has no forwarded block to complete");
    }
    executedBytes += block.getRawBytes();
    heldBytes -= getHeldBytes(block);
    if (heldBytes == 0 && !hadUnsentWrites) {
      isBacklogged = false;
      stream.getBacklog().setUnsentWriteCount(0);
    }
    grantCredit();
  }

  void setBacklogAgeMillis(long ageMillis) {
    stream.getBacklog().setAgeMillis(ageMillis);
  }

  void stopPreparation() {
    stream.close();
  }

  private void forwardPreparedBlock(ForwardedBlock block, long arrivalMillis) {
    boolean hasWaited = clock.getMonotonicMillis() - arrivalMillis >= MIN_WAIT_MILLIS;
    forwardBlock(hasWaited ? block.toBuilder().setHasWaited(true).build() : block);
  }

  private void forwardBlock(ForwardedBlock block) {
    forwardedBlocks.add(block);
    forwarder.addEvent(createEvent().setBlock(block));
  }

  private static int getHeldBytes(ForwardedBlock block) {
    return Math.max(block.getRawBytes(), block.getPayload().size());
  }

  private UploadEvent.Builder createEvent() {
    return UploadEvent.newBuilder().setUploadId(id);
  }

  private long computeWindowBytes() {
    long laneBytes = isBacklogged ? forwarder.getPacing().getBacklogWindowBytes() : 0;
    if (isBacklogged && stream.isServed()) {
      laneBytes = settings.backlogWindowBytes();
    }
    return Math.min(
        Math.max(laneBytes, settings.liveWindowBytes()) + link.getExtraWindowBytes(),
        settings.backlogWindowBytes());
  }

  private void grantCredit() {
    long windowBytes = computeWindowBytes();
    if (executedBytes + windowBytes - limitBytes >= Math.max(1, windowBytes / GRANTS_PER_WINDOW)) {
      limitBytes = executedBytes + windowBytes;
      sendCredit(Credit.newBuilder());
    }
  }

  private void sendCredit(Credit.Builder credit) {
    credit
        .setLimitBytes(limitBytes)
        .setBlockIntervalMillis(forwarder.getPacing().getBlockIntervalMillis());
    link.send(Envelope.newBuilder().setCredit(credit));
  }
}
