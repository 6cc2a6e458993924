package io.oxbow.service;

import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SplitRecords;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the logged rows of one partition over contiguous CSNs, and joins them into a page of
 * whole records. One thread at a time uses it.
 */
public final class ChangePageBuilder {
  /** A frame cannot be divided, and its heads may stand for far more than a node can hold. */
  private static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final long afterCsn;
  private final List<Effect> wholeChanges = new ArrayList<>();
  private final Map<RecordKey, Effect> lastHeads = new LinkedHashMap<>();
  private final Map<RecordKey, Effect> lastBodies = new HashMap<>();
  private long headRecordBytes;
  private long wholeChangeBytes;

  /** The last head whose body was not found. No page can be built until a row replaces it. */
  private @Nullable Effect unresolvedHead;

  public ChangePageBuilder(long afterCsn) {
    this.afterCsn = afterCsn;
  }

  /** Adds the next {@code rows} of the log, except those with a version up to {@code knownCsn}. */
  public void addRows(List<Effect> rows, long knownCsn) {
    rows.stream().filter(row -> row.version() > knownCsn).forEach(this::addRow);
  }

  private void addRow(Effect row) {
    if (SplitRecords.isBodyKey(row.key())) {
      lastBodies.put(row.key(), row);
    } else if (SplitRecords.isHead(row.key(), row.value())) {
      headRecordBytes += getRecordBytes(row) - getRecordBytes(lastHeads.put(row.key(), row));
    } else if (!SplitRecords.isHiddenKey(row.key())) {
      headRecordBytes -= getRecordBytes(lastHeads.remove(row.key()));
      wholeChanges.add(row);
      wholeChangeBytes += row.getSizeBytes();
    }
  }

  public int getChangeCount() {
    return wholeChanges.size() + lastHeads.size();
  }

  /** Returns about the size of the page, without reading a body. */
  public long getSizeBytes() {
    return headRecordBytes + wholeChangeBytes;
  }

  /** Returns whether the page must be refused, because joining would take too much memory. */
  public boolean isTooLarge() {
    return headRecordBytes > MAX_BYTES;
  }

  /**
   * Returns the page that ends at {@code toCsn}, or null if no page can end there. That is so if a
   * body of that moment was replaced before it reached the store. The rows that follow then replace
   * its head too, at the latest where the store's next batch ends.
   */
  public @Nullable ChangePage buildPage(StateView state, long toCsn) {
    if (unresolvedHead != null && unresolvedHead.equals(lastHeads.get(unresolvedHead.key()))) {
      return null;
    }
    List<RecordResult> changes = new ArrayList<>(getChangeCount());
    for (Effect change : wholeChanges) {
      changes.add(new RecordResult(change.key(), change.value(), change.version(), false, toCsn));
    }
    for (Effect head : lastHeads.values()) {
      RecordKey bodyKey = SplitRecords.getBodyKey(head.key());
      Effect loggedBody = lastBodies.get(bodyKey);
      byte[] body =
          loggedBody != null
              ? loggedBody.getLiveValue()
              : state.findBody(bodyKey, new RecordHead(head.getLiveValue(), 0).getBodyHash());
      if (body == null) {
        unresolvedHead = head;
        return null;
      }
      byte[] record = RecordHead.joinRecord(head.getLiveValue(), body);
      changes.add(new RecordResult(head.key(), record, head.version(), false, toCsn));
    }
    changes.sort(Comparator.comparingLong(RecordResult::version));
    return new ChangePage(afterCsn, toCsn, changes);
  }

  private static long getRecordBytes(@Nullable Effect head) {
    return head == null
        ? 0
        : (long) head.getSizeBytes() + new RecordHead(head.getLiveValue(), 0).getColdByteCount();
  }
}
