package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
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
 *
 * <p>An epoch or a flush unit keeps only the last version of each key, so no state inside it can be
 * derived. A page therefore holds whole ones, and exceeds its limit only if the first does.
 */
public final class ChangePageBuilder {
  /** A flush unit cannot be divided, and its heads may stand for far more than a node can hold. */
  private static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final long afterCsn;
  private final int limit;
  private final List<Effect> wholeChanges = new ArrayList<>();
  private final Map<RecordKey, Effect> lastHeads = new LinkedHashMap<>();
  private final Map<RecordKey, Effect> lastBodies = new HashMap<>();

  /** The builder has the partition's changes through this CSN. */
  private long csn;

  private long headRecordBytes;
  private long wholeChangeBytes;

  /** The last head whose body was not found. No page can be built until a row replaces it. */
  private @Nullable Effect unresolvedHead;

  public ChangePageBuilder(long afterCsn, int limit) {
    this.afterCsn = afterCsn;
    this.limit = limit;
    csn = afterCsn;
  }

  public long getCsn() {
    return csn;
  }

  public boolean isFull() {
    return getChangeCount() >= limit || getSizeBytes() >= CommittedReads.MAX_PAGE_BYTES;
  }

  /**
   * Adds the partition's next {@code chunks}, which end at {@code toCsn}. Returns the page if it is
   * full before that CSN, and otherwise null.
   */
  public @Nullable ChangePage addChunks(List<byte[]> chunks, long toCsn, StateView state) {
    List<Effect> rows = new ArrayList<>();
    for (int index = 0; index <= chunks.size() && !isTooLarge(); index++) {
      List<Effect> next =
          index < chunks.size() ? EffectChunks.decode(chunks.get(index)) : List.of();
      boolean isContinuation =
          !rows.isEmpty()
              && !next.isEmpty()
              && EffectChunks.isFull(chunks.get(index - 1))
              && rows.getLast().key().compareTo(next.getFirst().key()) < 0;
      if (!isContinuation) {
        ChangePage page = addFlushUnit(rows, state);
        if (page != null) {
          return page;
        }
        rows.clear();
      }
      rows.addAll(next);
    }
    csn = Math.max(csn, toCsn);
    return null;
  }

  /**
   * Adds all {@code rows} of an epoch or a flush unit, or returns the page that ends before them.
   */
  private @Nullable ChangePage addFlushUnit(List<Effect> rows, StateView state) {
    List<Effect> newRows = rows.stream().filter(row -> row.version() > csn).toList();
    long addedCount = newRows.stream().filter(row -> !SplitRecords.isHiddenKey(row.key())).count();
    if (addedCount > 0
        && getChangeCount() > 0
        && (isFull() || getChangeCount() + addedCount > limit)) {
      ChangePage page = buildPage(state);
      if (page != null) {
        return page;
      }
    }
    for (Effect row : newRows) {
      addRow(row);
      csn = Math.max(csn, row.version());
    }
    return null;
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

  private int getChangeCount() {
    return wholeChanges.size() + lastHeads.size();
  }

  /** Returns about the size of the page, without reading a body. */
  private long getSizeBytes() {
    return headRecordBytes + wholeChangeBytes;
  }

  /** Returns whether the page must be refused, because joining would take too much memory. */
  public boolean isTooLarge() {
    return headRecordBytes > MAX_BYTES;
  }

  /**
   * Returns the page that ends at {@link #getCsn}, or null if no page can end there. That is so if
   * a body of that moment was replaced before it reached the store. The rows that follow then
   * replace its head too, at the latest where the store's next batch ends.
   */
  public @Nullable ChangePage buildPage(StateView state) {
    if (unresolvedHead != null && unresolvedHead.equals(lastHeads.get(unresolvedHead.key()))) {
      return null;
    }
    List<RecordResult> changes = new ArrayList<>(getChangeCount());
    for (Effect change : wholeChanges) {
      changes.add(new RecordResult(change.key(), change.value(), change.version(), false, csn));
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
      changes.add(new RecordResult(head.key(), record, head.version(), false, csn));
    }
    changes.sort(Comparator.comparingLong(RecordResult::version));
    return new ChangePage(afterCsn, csn, changes);
  }

  private static long getRecordBytes(@Nullable Effect head) {
    return head == null
        ? 0
        : (long) head.getSizeBytes() + new RecordHead(head.getLiveValue(), 0).getColdByteCount();
  }
}
