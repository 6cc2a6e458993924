package io.oxbow.replication.snapshot;

import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotChunk.Refusal;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the snapshot requests of one link, a round at a time. Owned by its source's loop. */
public final class SnapshotSender implements AutoCloseable {
  private final SnapshotSource source;
  private final Predicate<String> isPartitionAllowed;
  private final IntUnaryOperator limitChunkBytes;
  private final Consumer<SnapshotChunk> send;
  private @Nullable Round round;
  private boolean closed;

  SnapshotSender(
      SnapshotSource source,
      Predicate<String> isPartitionAllowed,
      IntUnaryOperator limitChunkBytes,
      Consumer<SnapshotChunk> send) {
    this.limitChunkBytes = limitChunkBytes;
    this.source = source;
    this.isPartitionAllowed = isPartitionAllowed;
    this.send = send;
  }

  /**
   * Starts a round, or updates the current one.
   *
   * @throws MalformedDataException if a range is invalid
   */
  public void onRequest(SnapshotRequest request) {
    if (closed) {
      return;
    }
    if (request.getRangesCount() > 0) {
      checkRanges(request);
      Round previous = round;
      if (previous != null) {
        previous.endRound(/* resumable= */ true);
      }
      round = new Round(request);
      round.startRound();
    } else if (round != null && round.request.getRequestId() == request.getRequestId()) {
      if (request.getFinished()) {
        round.endRound(/* resumable= */ false);
      } else {
        round.addCredit(request.getLimitBytes());
      }
    }
  }

  /** Stops sending. An unfinished round's view stays pinned for the idle timeout. */
  @Override
  public void close() {
    closed = true;
    if (round != null) {
      round.endRound(/* resumable= */ true);
    }
  }

  private static void checkRanges(SnapshotRequest request) {
    for (Range range : request.getRangesList()) {
      var _ = WireRanges.parseKeys(range);
      if (range.getSinceCsn() > request.getMinimumCsn()) {
        throw new MalformedDataException(
            "since_csn " + range.getSinceCsn() + " exceeds minimum_csn " + request.getMinimumCsn());
      }
    }
  }

  private final class Round {
    private final SnapshotRequest request;
    private final Deque<Range> remainingRanges;
    private PinnedViews.@Nullable Pin pin;
    private EventLoop.@Nullable Timer timeout;
    private long limitBytes;
    private long sentBytes;
    private boolean scanning;
    private boolean ended;

    Round(SnapshotRequest request) {
      this.request = request;
      remainingRanges = new ArrayDeque<>(request.getRangesList());
      limitBytes = request.getLimitBytes();
    }

    void startRound() {
      timeout =
          source
              .getLoop()
              .schedule(source.getSettings().viewTimeoutMillis(), this::handleViewTimeout);
      source.pinView(request.getHistoryId(), request.getMinimumCsn(), this::handlePinned);
    }

    /**
     * A sender that only waits for a flush goes on waiting. After a refusal, the next sender would
     * offer its own latest CSN and need a new flush, for as long as commits continue.
     */
    private void handleViewTimeout() {
      long csn = request.getMinimumCsn();
      if (source.hasApplied(csn)) {
        startTimeout(
            source.getSettings().idleTimeoutMillis(),
            Refusal.UNAVAILABLE,
            "the sender has not flushed CSN " + csn);
      } else {
        refuseRound(Refusal.BEHIND, "the sender has not reached CSN " + csn);
      }
    }

    void addCredit(long newLimitBytes) {
      limitBytes = Math.max(limitBytes, newLimitBytes);
      sendNextChunk();
    }

    void endRound(boolean resumable) {
      ended = true;
      round = null;
      cancelTimeout();
      if (pin != null && resumable) {
        pin.releaseLater();
      } else if (pin != null) {
        pin.release();
      }
      pin = null;
    }

    private void handlePinned(PinnedViews.Pin pinned) {
      if (ended) {
        pinned.release();
        return;
      }
      pin = pinned;
      Position position = pinned.getView().getPosition();
      if (position.getHistoryId() != request.getHistoryId()) {
        refuseRound(Refusal.UNAVAILABLE, "the sender follows another history");
        return;
      }
      for (Range range : remainingRanges) {
        boolean held =
            position.getPartitionsCount() == 0
                || position.getPartitionsList().contains(range.getPartition());
        if (!held || !isPartitionAllowed.test(range.getPartition())) {
          refuseRound(Refusal.UNAVAILABLE, "partition " + range.getPartition() + " is not served");
          return;
        }
      }
      remainingRanges.removeIf(
          range -> range.getSinceCsn() != 0 && range.getSinceCsn() == position.getCsn());
      sendNextChunk();
    }

    private void sendNextChunk() {
      if (pin == null || scanning) {
        return;
      }
      if (remainingRanges.isEmpty() || sentBytes >= limitBytes) {
        startTimeout(
            source.getSettings().idleTimeoutMillis(), Refusal.EXPIRED, "the round got no credit");
        return;
      }
      watchScans();
      scanning = true;
      int chunkBytes = limitChunkBytes.applyAsInt(source.getSettings().chunkBytes());
      source.scanChunk(pin, remainingRanges.getFirst(), chunkBytes, this::handleChunk);
    }

    /** A scan may wait for any number of others, but not for a disk whose reads block. */
    private void watchScans() {
      cancelTimeout();
      long finishedCount = source.getFinishedScanCount();
      Runnable checkProgress =
          () -> {
            if (source.areScansBlocked(finishedCount)) {
              refuseRound(Refusal.UNAVAILABLE, "the sender's disk completes no scan");
            } else {
              watchScans();
            }
          };
      timeout = source.getLoop().schedule(source.getSettings().idleTimeoutMillis(), checkProgress);
    }

    private void handleChunk(SnapshotChunk.@Nullable Builder scanned) {
      scanning = false;
      if (ended) {
        return;
      }
      if (scanned == null) {
        refuseRound(Refusal.UNAVAILABLE, "the sender is replacing its state");
        return;
      }
      SnapshotChunk chunk = scanned.setRequestId(request.getRequestId()).build();
      Range range = remainingRanges.removeFirst();
      if (!chunk.getRange().getEndKey().equals(range.getEndKey())) {
        remainingRanges.addFirst(
            range.toBuilder().setStartKey(chunk.getRange().getEndKey()).build());
      }
      sentBytes += chunk.getSerializedSize();
      send.accept(chunk);
      sendNextChunk();
    }

    private void refuseRound(Refusal refusal, String detail) {
      endRound(/* resumable= */ false);
      send.accept(
          SnapshotChunk.newBuilder()
              .setRequestId(request.getRequestId())
              .setRefusal(refusal)
              .setRefusalDetail(detail)
              .build());
    }

    private void startTimeout(long delayMillis, Refusal refusal, String detail) {
      cancelTimeout();
      timeout = source.getLoop().schedule(delayMillis, () -> refuseRound(refusal, detail));
    }

    private void cancelTimeout() {
      if (timeout != null) {
        timeout.cancel();
        timeout = null;
      }
    }
  }
}
