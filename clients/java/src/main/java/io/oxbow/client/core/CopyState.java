package io.oxbow.client.core;

import io.oxbow.api.CopyReply;
import io.oxbow.api.RecordReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of a local copy. Pages are staged until one is current. Their edits are then stored
 * atomically, and only then shown, so that a read sees one state of a node's views and no restart
 * takes it back.
 *
 * <p>One thread at a time applies pages. Any thread may read, and never waits for the storage.
 */
public final class CopyState {
  /** The copy and its staged edits are in memory. */
  public static final long MAX_BYTES = 256 << 20;

  private static final long MIN_COMPACTION_BYTES = 256 << 10;
  private static final int CHECKPOINT_BYTES = 250;
  private static final int ENTRIES_PER_RECORD = 1000;

  /** How often the time is stored while no record changes. */
  private static final long IDLE_STORE_INTERVAL_MILLIS = 60_000;

  /** Records of one state of the copy, in the order of the nodes' scans. */
  public record Snapshot(List<RecordReply> records, CopyRecord.Checkpoint checkpoint) {}

  private final RecordLog<CopyRecord> log;

  // Changed under the monitor.
  private NavigableMap<String, CopyEntry> entries = createMap();
  private CopyRecord.@Nullable Checkpoint checkpoint;

  private CopyRecord.@Nullable Checkpoint storedCheckpoint;
  private long liveBytes;
  private long loggedBytes;

  private Map<String, CopyEntry> stagedEntries = new LinkedHashMap<>();
  private boolean isReplacing;
  private long stagedBytes;
  private @Nullable String stagedCursor;

  public CopyState(RecordLog<CopyRecord> log) throws IOException {
    this.log = log;
    for (CopyRecord record : log.readRecords()) {
      liveBytes += putEntries(entries, record.entries());
      loggedBytes += estimateBytes(record);
      checkpoint = storedCheckpoint = record.checkpoint();
    }
    stagedCursor = checkpoint == null ? null : checkpoint.cursor();
  }

  /** Returns null unless a node has served the copy's present state to {@code principal}. */
  public @Nullable Snapshot findRecord(
      @Nullable String principal, String key, boolean isTentativeView) {
    return readEntries(principal, key, key::equals, 1, isTentativeView);
  }

  /** Like {@link #findRecord}, for the first {@code limit} records after {@code afterKey}. */
  public @Nullable Snapshot scanRecords(
      @Nullable String principal,
      String prefix,
      @Nullable String afterKey,
      int limit,
      boolean isTentativeView) {
    String successor = afterKey == null ? "" : afterKey + '\0';
    String startKey = compareKeys(successor, prefix) > 0 ? successor : prefix;
    return readEntries(principal, startKey, key -> key.startsWith(prefix), limit, isTentativeView);
  }

  /** Returns the {@code after} of the next page. */
  @Nullable String findCursor() {
    return stagedCursor;
  }

  /**
   * Returns whether the page changed what reads return, apart from the age. After an exception its
   * edits stay staged, or all staged edits are dropped.
   */
  boolean applyPage(CopyReply page, String principal, long sentMillis) throws IOException {
    stageEdits(page);
    if (!page.current()) {
      return false;
    }
    CopyRecord.Checkpoint next =
        new CopyRecord.Checkpoint(principal, page.next(), page.csn(), sentMillis);
    // A record that came and went changes nothing, but a node between the two would show it.
    boolean hasEdits = !stagedEntries.isEmpty();
    if (!isReplacing) {
      stagedEntries
          .values()
          .removeIf(
              entry ->
                  entries.containsKey(entry.key())
                      ? entry.equals(entries.get(entry.key()))
                      : entry.isEmpty());
    }
    boolean isChanged =
        isReplacing
            || !stagedEntries.isEmpty()
            || checkpoint == null
            || !checkpoint.principal().equals(principal);
    if (isReplacing || loggedBytes + stagedBytes > 2 * liveBytes + MIN_COMPACTION_BYTES) {
      replaceEntries(next);
    } else if (isChanged || hasEdits || isStoreDue(sentMillis)) {
      appendEntries(next, List.copyOf(stagedEntries.values()));
    } else {
      // The CSN advances only with the storage, so that no restart lowers it.
      long csn = Objects.requireNonNull(checkpoint).csn();
      synchronized (this) {
        checkpoint = new CopyRecord.Checkpoint(principal, page.next(), csn, sentMillis);
      }
    }
    clearStagedEdits();
    return isChanged;
  }

  /** Stores the age and cursor, which {@link #applyPage} does only now and then. */
  public void storeCheckpoint() throws IOException {
    if (checkpoint != null && !checkpoint.equals(storedCheckpoint)) {
      appendEntries(checkpoint, List.of());
    }
  }

  private boolean isStoreDue(long sentMillis) {
    return storedCheckpoint == null
        || Math.abs(sentMillis - storedCheckpoint.timeMillis()) >= IDLE_STORE_INTERVAL_MILLIS;
  }

  private void stageEdits(CopyReply page) throws IOException {
    if (page.reset() == CopyReply.Reset.ALL) {
      clearStagedEdits();
      isReplacing = true;
    } else if (page.reset() == CopyReply.Reset.TENTATIVE) {
      for (CopyEntry staged : List.copyOf(stagedEntries.values())) {
        stageEntry(staged.withoutTentative());
      }
      for (CopyEntry shown : entries.values()) {
        if (!isReplacing && shown.hasTentative() && !stagedEntries.containsKey(shown.key())) {
          stageEntry(shown.withoutTentative());
        }
      }
    }
    page.entries().forEach(entry -> stageEntry(CopyEntry.fromReply(entry)));
    stagedCursor = page.next();
    if (stagedBytes > MAX_BYTES || (page.current() && computeNextBytes() > MAX_BYTES)) {
      clearStagedEdits();
      stagedCursor = checkpoint == null ? null : checkpoint.cursor();
      throw new CopyTooLargeException();
    }
  }

  private long computeNextBytes() {
    long bytes = isReplacing ? 0 : liveBytes;
    for (CopyEntry entry : stagedEntries.values()) {
      bytes += entry.isEmpty() ? 0 : entry.estimateBytes();
      bytes -= isReplacing ? 0 : estimateBytes(entries.get(entry.key()));
    }
    return bytes;
  }

  private void stageEntry(CopyEntry entry) {
    stagedBytes += entry.estimateBytes() - estimateBytes(stagedEntries.put(entry.key(), entry));
  }

  private void clearStagedEdits() {
    stagedEntries = new LinkedHashMap<>();
    stagedBytes = 0;
    isReplacing = false;
  }

  private void appendEntries(CopyRecord.Checkpoint next, List<CopyEntry> edits) throws IOException {
    CopyRecord record = new CopyRecord(next, edits);
    log.appendRecord(record);
    loggedBytes += estimateBytes(record);
    storedCheckpoint = next;
    synchronized (this) {
      liveBytes += putEntries(entries, edits);
      checkpoint = next;
    }
  }

  private void replaceEntries(CopyRecord.Checkpoint next) throws IOException {
    NavigableMap<String, CopyEntry> replacement =
        isReplacing ? createMap() : new TreeMap<>(entries);
    long bytes = (isReplacing ? 0 : liveBytes) + putEntries(replacement, stagedEntries.values());
    List<CopyEntry> all = new ArrayList<>(replacement.values());
    List<CopyRecord> records = new ArrayList<>();
    for (int start = 0; start == 0 || start < all.size(); start += ENTRIES_PER_RECORD) {
      records.add(
          new CopyRecord(
              next, all.subList(start, Math.min(all.size(), start + ENTRIES_PER_RECORD))));
    }
    log.replaceRecords(records);
    liveBytes = loggedBytes = bytes;
    storedCheckpoint = next;
    synchronized (this) {
      entries = replacement;
      checkpoint = next;
    }
  }

  private @Nullable Snapshot readEntries(
      @Nullable String principal,
      String startKey,
      Predicate<String> isInRange,
      int limit,
      boolean isTentativeView) {
    List<CopyEntry> selected = new ArrayList<>();
    CopyRecord.Checkpoint shown;
    synchronized (this) {
      shown = checkpoint;
      if (shown == null || !shown.principal().equals(principal)) {
        return null;
      }
      for (CopyEntry entry : entries.tailMap(startKey, true).values()) {
        if (selected.size() >= limit || !isInRange.test(entry.key())) {
          break;
        }
        if (entry.findValue(isTentativeView) != null) {
          selected.add(entry);
        }
      }
    }
    List<RecordReply> records = new ArrayList<>(selected.size());
    selected.forEach(entry -> records.add(entry.toRecord(isTentativeView, shown.csn())));
    return new Snapshot(records, shown);
  }

  /** Returns by how many bytes {@code target} grew. */
  private static long putEntries(Map<String, CopyEntry> target, Collection<CopyEntry> edits) {
    long addedBytes = 0;
    for (CopyEntry entry : edits) {
      addedBytes +=
          entry.isEmpty()
              ? -estimateBytes(target.remove(entry.key()))
              : entry.estimateBytes() - estimateBytes(target.put(entry.key(), entry));
    }
    return addedBytes;
  }

  private static long estimateBytes(CopyRecord record) {
    return CHECKPOINT_BYTES + record.entries().stream().mapToLong(CopyEntry::estimateBytes).sum();
  }

  private static long estimateBytes(@Nullable CopyEntry entry) {
    return entry == null ? 0 : entry.estimateBytes();
  }

  private static NavigableMap<String, CopyEntry> createMap() {
    return new TreeMap<>(CopyState::compareKeys);
  }

  /** Compares code points, which gives the nodes' order of UTF-8 bytes. */
  private static int compareKeys(String first, String second) {
    for (int index = 0; index < first.length() && index < second.length(); index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return first.codePointAt(index) - second.codePointAt(index);
      }
    }
    return first.length() - second.length();
  }

  /** The records under the prefix exceed {@link #MAX_BYTES}. */
  static final class CopyTooLargeException extends IOException {
    private static final long serialVersionUID = 1L;

    CopyTooLargeException() {
      super("the local copy exceeds " + MAX_BYTES + " bytes; choose a longer prefix");
    }
  }
}
