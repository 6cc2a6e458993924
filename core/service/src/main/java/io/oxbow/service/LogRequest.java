package io.oxbow.service;

import io.oxbow.api.LogFilter;

/**
 * A request for a page of the write log.
 *
 * @param afterCsn 0 for the oldest retained write
 * @param throughCsn the page has no later write
 * @param waitMillis how long to wait for the first matching write
 */
public record LogRequest(
    long afterCsn, long throughCsn, int limit, long waitMillis, LogFilter filter) {
  /** A request without a last CSN. */
  public LogRequest(long afterCsn, int limit, long waitMillis, LogFilter filter) {
    this(afterCsn, Long.MAX_VALUE, limit, waitMillis, filter);
  }
}
