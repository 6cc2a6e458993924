package io.oxbow.server.exceptions;

import io.oxbow.replication.ListedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Keeps the items with the lowest CSNs, of those that arrive in any order. A write can be on
 * several sets' lists, and its items stay in one page, since the cursor is a CSN.
 */
public final class CsnPage<T> {
  public static final int MAX_PAGE_BYTES = 4 << 20;

  private record Item<T>(T value, int sizeBytes) {}

  private final NavigableMap<Long, List<Item<T>>> itemsByCsn = new TreeMap<>();
  private final int limit;
  private int itemCount;
  private long byteCount;
  private long firstOmittedCsn = Long.MAX_VALUE;

  public CsnPage(int limit) {
    this.limit = limit;
  }

  /** Adds the item that shows {@code exception}. Returns false if the page ends before it. */
  public boolean addItem(ListedException exception, T value) {
    long csn = exception.getCsn();
    if (csn < firstOmittedCsn) {
      Item<T> item = new Item<>(value, exception.record().getSizeBytes());
      itemsByCsn.computeIfAbsent(csn, _ -> new ArrayList<>(1)).add(item);
      itemCount++;
      byteCount += item.sizeBytes();
    }
    while (itemsByCsn.size() > 1 && (itemCount > limit || byteCount > MAX_PAGE_BYTES)) {
      Map.Entry<Long, List<Item<T>>> last = Objects.requireNonNull(itemsByCsn.pollLastEntry());
      firstOmittedCsn = last.getKey();
      itemCount -= last.getValue().size();
      byteCount -= last.getValue().stream().mapToLong(Item::sizeBytes).sum();
    }
    return csn < firstOmittedCsn;
  }

  public List<T> getItems() {
    return itemsByCsn.values().stream().flatMap(List::stream).map(Item::value).toList();
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getNextCursor(long afterCsn) {
    return itemsByCsn.isEmpty() ? afterCsn : itemsByCsn.lastKey();
  }

  public boolean hasMore() {
    return firstOmittedCsn != Long.MAX_VALUE;
  }
}
