package io.oxbow.service;

import java.util.List;

/**
 * A session as one node knows it.
 *
 * @param verdictSequence every write through this sequence has its verdict
 * @param pending the first {@link #MAX_PENDING} of the {@code pendingCount} tentative writes
 */
public record SessionStatus(
    long nextSequence, long verdictSequence, long pendingCount, List<WriteStatus> pending) {
  public static final int MAX_PENDING = 1000;

  /** {@code pending} also ends once its results and reasons have this size. */
  public static final int MAX_PENDING_BYTES = CommittedReads.MAX_PAGE_BYTES;
}
