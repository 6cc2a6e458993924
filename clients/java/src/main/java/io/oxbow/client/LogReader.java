package io.oxbow.client;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reads a commit node's write log page by page. While it is behind the node, it requests the next
 * ranges of CSNs in advance, so that the node encodes and the client parses them while the caller
 * handles a page. Not thread-safe.
 */
public final class LogReader implements AutoCloseable {
  /** A page of 10,000 writes takes about 70 ms to arrive and be parsed. */
  private static final int MAX_PENDING_PAGES = 6;

  /** A range has at most one write for each CSN, so it usually fits in one page. */
  private static final int RANGE_CSNS = Protocol.MAX_PAGE_SIZE;

  /** Requests the first page of the CSNs ({@code afterCsn}, {@code throughCsn}]. */
  interface PageSource {
    /** With {@code triesAllNodes}, it is {@code expired} only if no node has the CSNs. */
    PendingReply<LogReply> requestPage(
        long afterCsn, long throughCsn, Duration wait, boolean triesAllNodes);
  }

  private record Range(long throughCsn, long requestNanos, PendingReply<LogReply> reply) {}

  private final PageSource source;

  /** Adjacent, and the first starts at {@link #csn}. */
  private final Deque<Range> ranges = new ArrayDeque<>();

  private long csn;
  private long requestNanos;

  LogReader(PageSource source, long afterCsn) {
    this.source = source;
    this.csn = afterCsn;
  }

  /**
   * Returns the page that follows the previous one, and at the end of the log waits up to {@code
   * wait} for its first write. A page may be empty before the end. After an {@link OxbowException},
   * the next call requests the same page again.
   */
  public LogReply readPage(Duration wait) {
    Range range = ranges.isEmpty() ? requestRange(csn, Long.MAX_VALUE, wait) : ranges.removeFirst();
    LogReply page;
    try {
      page = awaitPage(range, wait);
    } catch (OxbowException e) {
      cancelRanges();
      throw e;
    }
    csn = page.next();
    requestNanos = range.requestNanos();
    if (csn > range.throughCsn()) {
      // A restore has skipped CSNs, among them those of the pending ranges.
      cancelRanges();
    } else if (csn < range.throughCsn() && !ranges.isEmpty()) {
      ranges.addFirst(requestRange(csn, range.throughCsn(), wait));
    }
    long endCsn = ranges.isEmpty() ? csn : ranges.getLast().throughCsn();
    while (ranges.size() < MAX_PENDING_PAGES && endCsn < page.csn()) {
      ranges.addLast(requestRange(endCsn, Math.min(endCsn + RANGE_CSNS, page.csn()), wait));
      endCsn = ranges.getLast().throughCsn();
    }
    return page;
  }

  /**
   * Returns the {@link System#nanoTime} at which the last page was requested. That page's {@code
   * csn} covers every commit from before then.
   */
  public long getRequestNanos() {
    return requestNanos;
  }

  /** Cancels the requests in flight. */
  @Override
  public void close() {
    cancelRanges();
  }

  private LogReply awaitPage(Range range, Duration wait) {
    try {
      return range.reply().awaitReply();
    } catch (RefusedException e) {
      if (!e.hasCode(ErrorCode.EXPIRED)) {
        throw e;
      }
      // The log of a rebuilt member starts later than the others'.
      return source
          .requestPage(csn, range.throughCsn(), wait, /* triesAllNodes= */ true)
          .awaitReply();
    }
  }

  private Range requestRange(long afterCsn, long throughCsn, Duration wait) {
    return new Range(
        throughCsn,
        System.nanoTime(),
        source.requestPage(afterCsn, throughCsn, wait, /* triesAllNodes= */ false));
  }

  private void cancelRanges() {
    ranges.forEach(range -> range.reply().cancel());
    ranges.clear();
  }
}
