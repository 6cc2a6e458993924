package io.oxbow.service;

import io.oxbow.api.LogFilter;

/**
 * A request for a page of the write log.
 *
 * @param afterCsn 0 for the oldest retained write
 * @param waitMillis how long to wait for the first matching write
 */
public record LogRequest(long afterCsn, int limit, long waitMillis, LogFilter filter) {}
