package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;

/**
 * A request for up to {@code limit} writes that changed {@code key} at CSNs below {@code
 * beforeCsn}.
 */
public record HistoryRequest(RecordKey key, long beforeCsn, int limit) {}
