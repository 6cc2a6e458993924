package io.oxbow.site.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.RetainedChunk;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.AbandonedEntries;
import io.oxbow.site.log.RetainedCopy;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.CopyEstimator;
import io.oxbow.site.replica.RetainedScan;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends retained writes over one link to a peer. Owned by the main loop. */
final class RetainedSender implements MessageLink.Handler {
  private static final int CHUNK_BYTES = 1 << 20;

  /** The scan keeps the logs from being truncated, so a stalled peer must not hold it. */
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  /** Bounds the wait for a peer that does not receive the tail, as in another history. */
  private static final long TAIL_TIMEOUT_MILLIS = 10_000;

  private static final long TAIL_POLL_MILLIS = 50;

  private final EventLoop mainLoop;
  private final RetainedCopier.Parts parts;
  private final Predicate<Entry> isSelected;
  private final @Nullable RetainedCopier receiver;
  private EventLoop.@Nullable Timer timeout;
  private boolean hasSentLastChunk;
  private boolean isClosed;

  /** Owned by the store's loop. */
  private @Nullable RetainedScan scan;

  /** Owned by the store's loop. */
  private @Nullable CopyEstimator estimator;

  /**
   * Creates the sender of one link.
   *
   * @param receiver gets the chunks that a peer sends unasked, on a link that it has opened
   */
  RetainedSender(
      EventLoop mainLoop,
      RetainedCopier.Parts parts,
      Predicate<Entry> isSelected,
      @Nullable RetainedCopier receiver) {
    this.isSelected = isSelected;
    this.receiver = receiver;
    this.mainLoop = mainLoop;
    this.parts = parts;
  }

  @Override
  public void onOpen(MessageLink link) {
    // A node that was removed from the site may still send its own writes.
    if (!link.getPeerSite().equals(parts.membership().getSiteName())) {
      link.close();
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    RecoveryMessage request = message.getRecovery();
    if (request.hasCopyFromCsn() && !parts.isSitePeer(link.getPeerName())) {
      link.close();
    } else if (request.hasCopyFromCsn()) {
      sendChunk(link, request.getCopyFromCsn());
    } else if (request.hasDrainedCsn() && receiver != null) {
      receiver.handleRemovedNode(link, request.getDrainedCsn());
    } else if (request.hasRetained() && receiver != null) {
      receiver.storeSingleDiskChunk(link, request.getRetained());
    } else {
      throw new MalformedDataException("unexpected " + request.getBodyCase() + " from a peer");
    }
  }

  boolean hasSentLastChunk() {
    return hasSentLastChunk;
  }

  void sendChunk(MessageLink link, long fromCsn) {
    cancelTimeout();
    timeout = mainLoop.schedule(REQUEST_TIMEOUT_MILLIS, link::close);
    parts
        .storeLoop()
        .execute(
            () -> {
              boolean isFirstChunk = scan == null;
              if (isFirstChunk) {
                scan = new RetainedScan(parts.disk(), parts.storage(), csn -> csn >= fromCsn);
              }
              long waitMillis = isFirstChunk ? TAIL_TIMEOUT_MILLIS : 0;
              mainLoop.execute(
                  () ->
                      waitForTail(link, parts.replica().getTail().getReceivedVector(), waitMillis));
            });
  }

  /**
   * Delays the copy until the peer's log has the scan's entries that are still tentative, so that
   * it omits them. The {@link CopyEstimator} knows the position only of a committed entry.
   */
  private void waitForTail(MessageLink link, VersionVector scanned, long remainingMillis) {
    if (isClosed) {
      return;
    }
    VersionVector tentative = parts.replica().subtractCommitted(scanned);
    if (remainingMillis > 0
        && parts.sitePeers().stream()
            .filter(peer -> peer.getIdentity().name().equals(link.getPeerName()))
            .anyMatch(peer -> !peer.getDurableVector().dominates(tentative))) {
      mainLoop.schedule(
          TAIL_POLL_MILLIS, () -> waitForTail(link, scanned, remainingMillis - TAIL_POLL_MILLIS));
    } else {
      sendNextChunk(link);
    }
  }

  private void sendNextChunk(MessageLink link) {
    VersionVector discarded = parts.storage().getDiscardedVector();
    parts
        .storeLoop()
        .execute(
            () -> {
              AbandonedEntries abandoned = parts.storage().readAbandonedEntries();
              RetainedChunk chunk =
                  readChunk(discarded)
                      .setAbandonedEntries(ByteString.copyFrom(abandoned.encode()))
                      .setKnownRestores(parts.storage().readKnownRestores().toWire())
                      .build();
              mainLoop.execute(
                  () -> {
                    hasSentLastChunk = chunk.getLast();
                    link.send(
                        Envelope.newBuilder()
                            .setRecovery(RecoveryMessage.newBuilder().setRetained(chunk)));
                  });
            });
  }

  @Override
  public void onClose(MessageLink link) {
    isClosed = true;
    cancelTimeout();
    if (receiver != null) {
      receiver.onClose(link);
    }
    parts
        .storeLoop()
        .execute(
            () -> {
              if (scan != null) {
                scan.close();
                scan = null;
              }
              if (estimator != null) {
                estimator.close();
                estimator = null;
              }
            });
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel();
    }
  }

  private RetainedChunk.Builder readChunk(VersionVector discarded) {
    RetainedScan records = Objects.requireNonNull(scan);
    if (estimator == null) {
      estimator = new CopyEstimator(parts.storage());
    } else {
      estimator.refreshVerdicts();
    }
    RetainedChunk.Builder chunk = RetainedChunk.newBuilder();
    for (long bytes = 0; bytes < CHUNK_BYTES && !chunk.getLast(); ) {
      byte[] record = records.readRecord();
      if (record == null) {
        chunk.setLast(true);
      } else {
        byte[] raised = estimator.raiseReceivedCsn(record, records.isCopy());
        if (isSelected.test(TentativeLog.decodeEntry(record))) {
          chunk.addRecords(UnsafeByteOperations.unsafeWrap(raised));
        }
        chunk.setCsn(records.getBatchCsn() == Long.MAX_VALUE ? 0 : records.getBatchCsn());
        bytes += record.length;
      }
    }
    long droppedCsn = parts.storage().getRetainedWrites().getDroppedCsn();
    return chunk
        .setDiscardedVector(
            encodeVector(discarded.merge(RetainedCopy.read(parts.disk()).discardedVector())))
        .setDroppedCsn(Math.max(droppedCsn, records.getDamagedCsn()));
  }

  private static ByteString encodeVector(VersionVector vector) {
    ByteWriter output = new ByteWriter(64);
    Vectors.writeVector(output, vector);
    return ByteString.copyFrom(output.toByteArray());
  }
}
