package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.LiveKeyCache;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys that have a row in a {@link ScopedView}: in the published view, or just before a
 * write that a pass visits. Each has a {@link LiveKeyCache} that outlasts rebases, so a deleted row
 * is skipped about once, and not once for each read or each rebase. Owned by the view's thread.
 */
final class RangeViews {
  /** A pass that starts before so many remembered deletions loads its intervals again. */
  private static final int MAX_DELETION_COUNT = 1 << 14;

  private static final Stamp BEFORE_ALL_WRITES = new Stamp(0, 0, 0);

  /** A key without a row on one side of the write with {@code stamp}. */
  private record Boundary(Stamp stamp, RecordKey key) {
    static final Comparator<Boundary> ORDER =
        Comparator.comparing(Boundary::stamp).thenComparing(Boundary::key);
  }

  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;

  /** During a pass, it also has the keys of the next view, or they are in {@link #droppedKeys}. */
  private final LiveKeyCache publishedCache = new LiveKeyCache();

  private final List<RecordKey> droppedKeys = new ArrayList<>();

  /** Lacks the keys of the two sets below, until a listing is on the other side of their write. */
  private final LiveKeyCache visitCache = new LiveKeyCache();

  private final NavigableSet<Boundary> earlierDeletions = new TreeSet<>(Boundary.ORDER);
  private final NavigableSet<Boundary> laterWrites = new TreeSet<>(Boundary.ORDER);

  /** The last deletion that {@link #earlierDeletions} has forgotten. */
  private Stamp forgottenStamp = BEFORE_ALL_WRITES;

  RangeViews(WriteTable writes, AccessTable accesses, KeyTable keys) {
    this.writes = writes;
    this.accesses = accesses;
    this.keys = keys;
  }

  boolean isEmpty() {
    return publishedCache.isEmpty() && visitCache.isEmpty();
  }

  boolean coversKey(RecordKey key) {
    return publishedCache.coversKey(key) || visitCache.coversKey(key);
  }

  /** Reports that {@code key} may have a row at some position where it had none. */
  void addKey(RecordKey key) {
    publishedCache.addKey(key);
    visitCache.addKey(key);
  }

  /** Forgets everything, for a rebase whose changes are unknown. */
  void clear() {
    publishedCache.clear();
    clearVisitCache();
  }

  void finishPass() {
    droppedKeys.forEach(publishedCache::addKey);
    droppedKeys.clear();
  }

  /** Lists the published view, which {@code reader} reads. {@code nextBase} is a running pass's. */
  List<RecordKey> listPublishedKeys(
      RecordKey start,
      RecordKey end,
      int limit,
      AccessSet reader,
      @Nullable RecordReader nextBase) {
    return publishedCache.listKeys(
        start,
        end,
        limit,
        new LiveKeyCache.Source() {
          @Override
          public List<RecordKey> listCandidates(RecordKey from, RecordKey to, int count) {
            List<RecordKey> published =
                listRows(from, to, count, reader.getBase(), nextBase != null);
            return nextBase == null
                ? published
                : LiveKeyCache.mergeKeys(
                    List.of(published, listRows(from, to, count, nextBase, false)), count);
          }

          @Override
          public boolean hasRow(RecordKey key) {
            boolean hasRow = reader.hasInput(key);
            if (!hasRow && nextBase != null) {
              droppedKeys.add(key);
            }
            return hasRow;
          }
        });
  }

  /** Lists the next view just before the write with {@code stamp}, which {@code reader} reads. */
  List<RecordKey> listKeysBefore(
      Stamp stamp, RecordKey start, RecordKey end, int limit, AccessSet reader) {
    moveVisitCache(stamp);
    return visitCache.listKeys(
        start,
        end,
        limit,
        new LiveKeyCache.Source() {
          @Override
          public List<RecordKey> listCandidates(RecordKey from, RecordKey to, int count) {
            return listRows(from, to, count, reader.getBase(), false);
          }

          @Override
          public boolean hasRow(RecordKey key) {
            boolean hasRow = reader.hasInput(key);
            if (!hasRow) {
              addBoundaries(key, stamp);
            }
            return hasRow;
          }
        });
  }

  private List<RecordKey> listRows(
      RecordKey start, RecordKey end, int limit, RecordReader base, boolean isFrozenView) {
    return LiveKeyCache.mergeKeys(
        List.of(
            base.listKeys(start, end, limit),
            keys.listPublishedKeys(start, end, limit, isFrozenView)),
        limit);
  }

  private void moveVisitCache(Stamp stamp) {
    if (stamp.compareTo(forgottenStamp) <= 0) {
      clearVisitCache();
    }
    while (!earlierDeletions.isEmpty() && earlierDeletions.last().stamp().compareTo(stamp) >= 0) {
      visitCache.addKey(earlierDeletions.removeLast().key());
    }
    while (!laterWrites.isEmpty() && laterWrites.first().stamp().compareTo(stamp) < 0) {
      visitCache.addKey(laterWrites.removeFirst().key());
    }
  }

  /** Remembers the writers around {@code stamp}, between which {@code key} has no row. */
  private void addBoundaries(RecordKey key, Stamp stamp) {
    int keyNode = keys.findNode(key);
    if (keyNode == NULL) {
      return;
    }
    int previous = accesses.findPreviousWriter(keyNode, stamp, NULL);
    int next = accesses.getNextWriter(keyNode, previous);
    if (previous != NULL) {
      earlierDeletions.add(new Boundary(writes.getStamp(accesses.getWriteNode(previous)), key));
    }
    if (next != NULL) {
      laterWrites.add(new Boundary(writes.getStamp(accesses.getWriteNode(next)), key));
    }
    if (earlierDeletions.size() > MAX_DELETION_COUNT) {
      forgottenStamp =
          Collections.max(List.of(forgottenStamp, earlierDeletions.removeFirst().stamp()));
    }
  }

  private void clearVisitCache() {
    visitCache.clear();
    earlierDeletions.clear();
    laterWrites.clear();
    forgottenStamp = BEFORE_ALL_WRITES;
  }
}
