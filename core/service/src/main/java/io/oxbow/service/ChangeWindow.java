package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;

/**
 * The changes of one record at the CSNs between {@code afterCsn} and {@code beforeCsn}, exclusive.
 */
public record ChangeWindow(RecordKey key, long afterCsn, long beforeCsn) {
  /** The number of windows in one request. */
  public static final int MAX_COUNT = 2_000;
}
