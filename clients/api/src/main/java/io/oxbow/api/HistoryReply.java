package io.oxbow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The retained writes that changed one record, newest first.
 *
 * @param next the following request's {@code before}, or null on the last page
 * @param logStartCsn writes at or before this CSN have expired
 */
public record HistoryReply(List<LogReply.Entry> writes, @Nullable Long next, long logStartCsn) {}
