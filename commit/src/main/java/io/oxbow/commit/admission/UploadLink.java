package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.Command;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Credit;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Upload;
import io.oxbow.runtime.MalformedDataException;

/**
 * An open upload at the leader. Its credit is a window beyond what has been proposed, so credit
 * that a site does not use takes nothing from the others. Owned by the main loop.
 */
final class UploadLink {
  /** The most that a block's vectors add to its payload. */
  private static final int MAX_BLOCK_OVERHEAD_BYTES = 256 << 10;

  /** Credit is granted in steps of at least this fraction of the window. */
  private static final int GRANTS_PER_WINDOW = 8;

  private final long id;
  private final MessageLink link;
  private final String replicaSet;
  private final AdmissionSettings settings;
  private final Leadership leadership;
  private final SubmissionQueue queue = new SubmissionQueue(this::recordProposed);
  private long receivedBytes;
  private long proposedBytes;
  private long limitBytes;

  /** The unsent writes that the site reported, at least 1; 0 while it is in the live lane. */
  private long backlogWriteCount;

  UploadLink(
      long id,
      MessageLink link,
      String replicaSet,
      AdmissionSettings settings,
      Leadership leadership) {
    this.id = id;
    this.link = link;
    this.replicaSet = replicaSet;
    this.settings = settings;
    this.leadership = leadership;
  }

  long getId() {
    return id;
  }

  MessageLink getLink() {
    return link;
  }

  SubmissionQueue getQueue() {
    return queue;
  }

  boolean isBacklogged() {
    return backlogWriteCount > 0;
  }

  long getBacklogWriteCount() {
    return backlogWriteCount;
  }

  /** Sends the first credit, with the vector at which the upload resumes. */
  void start(VersionVector committed) {
    limitBytes = settings.enabled() ? settings.liveWindowBytes() : Long.MAX_VALUE;
    sendCredit(Credit.newBuilder().setCommitted(Vectors.toWire(committed)));
  }

  /** Queues a block without decompressing it. */
  void receiveUpload(Upload upload) {
    int rawBytes = upload.getBlock().getRawBytes();
    int wireBytes = upload.getBlock().getSerializedSize();
    if (rawBytes < 1
        || rawBytes > Blocks.MAX_RAW_BYTES
        || wireBytes > rawBytes + MAX_BLOCK_OVERHEAD_BYTES) {
      throw new MalformedDataException(
          "block of " + wireBytes + " bytes declares raw_bytes " + rawBytes);
    }
    if (receivedBytes >= limitBytes
        || (settings.enabled()
            && queue.getQueuedBytes() > settings.backlogWindowBytes() + Blocks.MAX_RAW_BYTES)) {
      throw new MalformedDataException(
          "block starts at byte " + receivedBytes + ", beyond the credit of " + limitBytes);
    }
    receivedBytes += rawBytes;

    // A site that claims no backlog, but fills more than the live window, has one.
    boolean backlogged =
        Long.compareUnsigned(upload.getUnsentWriteCount(), settings.liveMaxUnsentWrites()) > 0
            || queue.getQueuedBytes() >= settings.liveWindowBytes();
    long writeCount =
        backlogged ? Math.clamp(upload.getUnsentWriteCount(), 1, Integer.MAX_VALUE) : 0;
    leadership.updateBacklog(backlogWriteCount, writeCount);
    backlogWriteCount = writeCount;
    Command.Section section =
        new Command.Section(Command.Kind.UPLOAD, replicaSet, id, upload.getBlock().toByteArray());
    leadership
        .getProposer()
        .submit(
            queue,
            new Submission(
                section, rawBytes, !backlogged, leadership.getBacklogWeight(writeCount)));
    grantCredit();
  }

  private void recordProposed(int rawBytes) {
    proposedBytes += rawBytes;
    grantCredit();
  }

  private void grantCredit() {
    long windowBytes =
        isBacklogged() ? leadership.getBacklogWindowBytes() : settings.liveWindowBytes();
    if (proposedBytes + windowBytes - limitBytes >= Math.max(1, windowBytes / GRANTS_PER_WINDOW)) {
      limitBytes = proposedBytes + windowBytes;
      sendCredit(Credit.newBuilder());
    }
  }

  private void sendCredit(Credit.Builder credit) {
    credit.setLimitBytes(limitBytes).setBlockIntervalMillis(leadership.getBlockIntervalMillis());
    link.send(Envelope.newBuilder().setCredit(credit));
  }
}
