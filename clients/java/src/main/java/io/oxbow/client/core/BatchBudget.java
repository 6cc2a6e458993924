package io.oxbow.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Sizes batches to the link. Socket buffers hide an upload's progress, so a slow link looks like a
 * silent node, and hedged copies would compete for it. A batch therefore holds only as many bytes
 * as the link has been seen to carry in a second, and gets that time before it is hedged.
 */
final class BatchBudget {
  private static final long MIN_BYTES = 1 << 10;
  private static final long INITIAL_BYTES = 16 << 10;
  private static final long MAX_BYTES = 512 << 10;
  private static final long TARGET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node that is merely overloaded answers sooner, and needs large batches to catch up. */
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long MAX_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long bytesPerTarget = INITIAL_BYTES;

  /** Below the size of a batch that a node or proxy refused as a whole. */
  private long ceilingBytes = MAX_BYTES;

  long getLimitBytes() {
    return Math.min(bytesPerTarget, ceilingBytes);
  }

  /** Returns the time for a batch of {@code bytes}, and for a response of the same size. */
  long getTransferNanos(long bytes) {
    return Math.min(
        MAX_TRANSFER_NANOS, 2 * TARGET_NANOS * Math.max(0, bytes - MIN_BYTES) / bytesPerTarget);
  }

  void recordAnswer(long bytes, long latencyNanos) {
    long measuredBytes = bytes * TARGET_NANOS / Math.max(1, latencyNanos);
    setBudget(latencyNanos >= SLOW_NANOS ? measuredBytes : Math.max(bytesPerTarget, measuredBytes));
  }

  void recordTimeout(long bytes) {
    setBudget(Math.min(bytes, bytesPerTarget) / 4);
  }

  /** A refused write voids the rest of its batch, so a run of refusals needs small batches. */
  void recordRefusedWrite() {
    bytesPerTarget = MIN_BYTES;
    ceilingBytes = MAX_BYTES;
  }

  void recordRefusedBatch(long bytes) {
    ceilingBytes = bytes / 2;
  }

  /** The device may be on another link when it next has a backlog. */
  void recordIdle() {
    bytesPerTarget = Math.min(bytesPerTarget, INITIAL_BYTES);
    ceilingBytes = MAX_BYTES;
  }

  private void setBudget(long bytes) {
    bytesPerTarget = Math.max(MIN_BYTES, Math.min(MAX_BYTES, bytes));
  }
}
