package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/**
 * Asks for up to {@code limit} records of a partition that follow {@code after}.
 *
 * @param prefix the start of the records' keys or, with {@code index}, a JSON list of the values of
 *     its leading fields
 * @param after a key or, with {@code index}, the previous page's opaque {@code next}
 * @param index the name of the index that selects and orders the records; null for key order
 * @param from the JSON of the lowest value of the field after those in {@code prefix}, or null
 * @param to the same for the exclusive end of that field's range
 */
public record ScanRequest(
    String partition,
    String prefix,
    @Nullable String after,
    int limit,
    ReadView view,
    @Nullable String index,
    @Nullable String from,
    @Nullable String to) {
  public ScanRequest(
      String partition,
      String prefix,
      @Nullable String after,
      int limit,
      ReadView view,
      @Nullable String index) {
    this(partition, prefix, after, limit, view, index, null, null);
  }

  public ScanRequest(
      String partition, String prefix, @Nullable String after, int limit, ReadView view) {
    this(partition, prefix, after, limit, view, null);
  }

  /** Returns this request for at most {@code maxLimit} records. */
  public ScanRequest withMaxLimit(int maxLimit) {
    return forPage(partition, after, Math.min(limit, maxLimit));
  }

  /** Returns the same selection for another page, which may be in another partition. */
  public ScanRequest forPage(String pagePartition, @Nullable String pageAfter, int pageLimit) {
    return new ScanRequest(pagePartition, prefix, pageAfter, pageLimit, view, index, from, to);
  }
}
