package io.oxbow.service;

import io.oxbow.replication.LoggedWrite;
import java.util.List;

/**
 * Writes that changed one record, newest first.
 *
 * @param hasMore whether older ones follow
 * @param logStartCsn the write log has no write at or before this CSN
 */
public record HistoryPage(List<LoggedWrite> writes, boolean hasMore, long logStartCsn) {}
