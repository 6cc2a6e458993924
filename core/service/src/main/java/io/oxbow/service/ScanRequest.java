package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/**
 * Asks for up to {@code limit} records of a partition that follow {@code after}.
 *
 * @param prefix the start of the records' keys or, with {@code index}, a JSON list of the values of
 *     its leading fields
 * @param after a key or, with {@code index}, the previous page's opaque {@code next}
 * @param index the name of the index that selects and orders the records; null for key order
 */
public record ScanRequest(
    String partition,
    String prefix,
    @Nullable String after,
    int limit,
    ReadView view,
    @Nullable String index) {
  public ScanRequest(
      String partition, String prefix, @Nullable String after, int limit, ReadView view) {
    this(partition, prefix, after, limit, view, null);
  }

  /** Returns this request for at most {@code maxLimit} records. */
  public ScanRequest withMaxLimit(int maxLimit) {
    return new ScanRequest(partition, prefix, after, Math.min(limit, maxLimit), view, index);
  }
}
