package io.oxbow.client;

import io.oxbow.api.RecordReply;
import io.oxbow.api.WatchReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the records under one prefix, which {@link #awaitUpdate} keeps equal to a view. It
 * continues at another node after a failure, and holds no connection between calls, so it need not
 * be closed. Not thread-safe.
 */
public final class RecordWatch {
  /** A paused node is noticed after this long, plus the failover timeout. */
  private static final Duration MAX_PAGE_WAIT = Duration.ofSeconds(4);

  /**
   * How the copy differs from that of the previous update.
   *
   * @param changed the new records, and those whose value, version or tentative flag changed
   * @param csn the committed prefix of the view that the copy now equals
   */
  public record Update(List<RecordReply> changed, List<String> deleted, long csn) {}

  private final BiFunction<@Nullable String, Duration, WatchReply> fetchPage;
  private final NavigableMap<String, RecordReply> records = new TreeMap<>();

  /** The edits since the last update. A null value is a deletion. */
  private final Map<String, @Nullable RecordReply> pendingEdits = new TreeMap<>();

  private @Nullable String cursor;
  private boolean hasUpdated;

  RecordWatch(BiFunction<@Nullable String, Duration, WatchReply> fetchPage) {
    this.fetchPage = fetchPage;
  }

  /** Returns the records as of the last update, by key. Later updates change the map. */
  public SortedMap<String, RecordReply> getRecords() {
    return Collections.unmodifiableSortedMap(records);
  }

  /**
   * Returns the next update, or empty if there is none within {@code timeout}. The first lists
   * every record. After an {@link OxbowException} the copy is unchanged, and the call may be
   * repeated.
   */
  public Optional<Update> awaitUpdate(Duration timeout) {
    long startNanos = System.nanoTime();
    Duration remaining = timeout;
    do {
      WatchReply page =
          fetchPage.apply(
              cursor, remaining.compareTo(MAX_PAGE_WAIT) < 0 ? remaining : MAX_PAGE_WAIT);
      stageEdits(page);
      if (page.current()) {
        Update update = applyEdits(page.csn());
        if (!hasUpdated || !update.changed().isEmpty() || !update.deleted().isEmpty()) {
          hasUpdated = true;
          return Optional.of(update);
        }
      }
      remaining = timeout.minusNanos(System.nanoTime() - startNanos);
    } while (remaining.toMillis() > 0);
    return Optional.empty();
  }

  private void stageEdits(WatchReply page) {
    if (page.reset()) {
      pendingEdits.clear();
      records.keySet().forEach(key -> pendingEdits.put(key, null));
    }
    page.records().forEach(record -> pendingEdits.put(record.key(), record));
    page.deleted().forEach(key -> pendingEdits.put(key, null));
    cursor = page.next();
  }

  private Update applyEdits(long csn) {
    Update update = new Update(new ArrayList<>(), new ArrayList<>(), csn);
    pendingEdits.forEach(
        (key, record) -> {
          if (record == null) {
            if (records.remove(key) != null) {
              update.deleted().add(key);
            }
          } else if (!isSameRecord(records.put(key, record), record)) {
            update.changed().add(record);
          }
        });
    pendingEdits.clear();
    return update;
  }

  private static boolean isSameRecord(@Nullable RecordReply previous, RecordReply record) {
    return previous != null
        && previous.version() == record.version()
        && previous.tentative() == record.tentative()
        && previous.value().equals(record.value());
  }
}
