package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes over a store's sessions in bounded steps. It drops the runs that their {@link
 * VerdictFloor} covers, and moves those that the previous pass found into {@link VerdictPack}s.
 * Neither changes what a view shows. Guarded by the change lock of its {@link CommittedStore}.
 *
 * <p>The packs of a session do not overlap, since only runs after its last pack are packed.
 */
final class VerdictCompactor {
  /** A run is packed after one or two of these, so within an hour. */
  private static final long MAX_INTERVAL_MILLIS = 15 * 60_000;

  /** The seeks for one session take as long as packing this many runs. */
  private static final int SESSION_COST = 8;

  /** The same for decoding a pack. */
  private static final int PACK_COST = 128;

  private static final int MAX_PACK_BYTES = 256 << 10;

  private final KeyValueStore store;

  /** Where the pass continues; null between passes. */
  private byte @Nullable [] nextKey;

  /** The last key that the pass has examined for packing. */
  private byte[] examinedKey = {};

  private long passStartMillis = Long.MIN_VALUE;
  private long passStartCsn;
  private long maxPackedCsn;
  private int budget;

  VerdictCompactor(KeyValueStore store) {
    this.store = store;
  }

  /** Returns whether the pass has further steps. The store is at {@code csn}. */
  boolean runStep(long csn, long nowMillis, long retentionMillis, int maxRunCount) {
    if (nextKey == null) {
      if (nowMillis - Math.min(MAX_INTERVAL_MILLIS, retentionMillis / 16) < passStartMillis) {
        return false;
      }
      passStartMillis = nowMillis;
      maxPackedCsn = passStartCsn;
      passStartCsn = csn;
      examinedKey = new byte[0];
      nextKey = VerdictKeys.ALL_SETS.startKey();
    }
    for (budget = maxRunCount; budget > 0 && nextKey != null; budget -= SESSION_COST) {
      nextKey = visitNextSession(nextKey);
    }
    return nextKey != null;
  }

  /** Deletes the packed runs in {@code range}. */
  void deleteRange(KeyRange range) {
    if (!VerdictKeys.mayContainRuns(range)) {
      return;
    }
    StoreBatch batch = new StoreBatch();
    byte[] startKey = VerdictPack.addPrefix(range.startKey());
    byte[] endKey = VerdictPack.addPrefix(range.endKey());
    try (StoreIterator packs = store.openIterator(startKey, VerdictPack.ALL_PACKS.endKey())) {
      if (packs.seek(startKey) && Arrays.compareUnsigned(packs.getKey(), endKey) < 0) {
        batch.deleteRange(startKey, endKey);
        // What remains of the first pack precedes the range, so it gets a key before it.
        filterPack(packs, run -> !range.contains(run.key()), batch);
      }
      if (packs.seek(endKey)
          && VerdictKeys.isInSession(range.endKey(), VerdictPack.getLastRunKey(packs.getKey()))) {
        filterPack(packs, run -> !range.contains(run.key()), batch);
      }
    }
    writeBatch(batch);
  }

  /** Deletes the packed runs with {@code keys}, whose tombstones would no longer hide them. */
  void deleteRuns(Collection<RecordKey> keys, StoreBatch batch) {
    NavigableSet<RecordKey> remaining = new TreeSet<>(keys);
    remaining.removeIf(key -> !VerdictKeys.isRunKey(key));
    while (!remaining.isEmpty()) {
      byte[] key = remaining.first().getEncoded();
      try (StoreIterator packs = openPacks(VerdictKeys.getSessionRange(key))) {
        if (packs.seek(VerdictPack.addPrefix(key))) {
          filterPack(packs, run -> !remaining.contains(run.key()), batch);
          key = VerdictPack.getLastRunKey(packs.getKey());
        } else {
          key = VerdictKeys.replaceSequence(key, Long.MAX_VALUE);
        }
      }
      remaining.headSet(RecordKey.wrap(key), true).clear();
    }
  }

  /** Returns where the pass continues, or null at its end. */
  private byte @Nullable [] visitNextSession(byte[] startKey) {
    Effect first;
    try (StateCursor cursor =
        new PackedCursor(
            store, new KeyRange(startKey, VerdictKeys.ALL_SETS.endKey()), Direction.ASCENDING)) {
      first = cursor.readNext();
    }
    if (first == null) {
      return null;
    }
    byte[] key = first.key().getEncoded();
    if (!VerdictKeys.isRunKey(first.key())) {
      String partition = first.key().getPartition();
      byte[] firstRunKey = VerdictKeys.getPartitionRange(partition).startKey();
      return Arrays.compareUnsigned(key, firstRunKey) < 0
          ? firstRunKey
          : KeyRange.ofPartition(partition).endKey();
    }
    KeyRange session = VerdictKeys.getSessionRange(key);
    RecordKey floorKey = VerdictFloor.createKey(first.key());
    Effect stored = StoredRecords.decodeLiveRecord(floorKey, store.get(floorKey.getEncoded()));
    VerdictFloor floor = VerdictFloor.decode(stored == null ? null : stored.value());
    byte[] floorRunKey = VerdictKeys.replaceSequence(key, floor.sequence());
    byte[] resumeKey =
        dropCoveredRuns(session.startAt(first.key()).endAt(RecordKey.wrap(floorRunKey)), floor);
    if (resumeKey != null) {
      return resumeKey;
    }
    KeyRange uncovered = session.startAfter(RecordKey.wrap(floorRunKey));
    return packRuns(session, uncovered) ? session.endKey() : uncovered.startKey();
  }

  /** Returns the key at which the budget ended, or null. */
  private byte @Nullable [] dropCoveredRuns(KeyRange range, VerdictFloor floor) {
    if (range.isEmpty()) {
      return null;
    }
    StoreBatch batch = new StoreBatch();
    KeyRange examined = range;
    try (StoreIterator packs = openPacks(VerdictKeys.getSessionRange(range.startKey()))) {
      boolean hasPack = packs.seek(VerdictPack.addPrefix(range.startKey()));
      while (hasPack) {
        RecordKey lastKey = RecordKey.wrap(VerdictPack.getLastRunKey(packs.getKey()));
        filterPack(packs, run -> !floor.covers(run), batch);
        budget -= PACK_COST;
        if (budget <= 0) {
          examined = range.endAt(lastKey);
        }
        hasPack = budget > 0 && range.contains(lastKey) && packs.moveNext();
      }
    }
    try (StateCursor rows = new RowCursor(store, examined, Direction.ASCENDING)) {
      for (Effect row; (row = rows.readNext()) != null; ) {
        if (floor.covers(row)) {
          batch.delete(row.key().getEncoded());
        }
        if (--budget <= 0) {
          examined = range.endAt(row.key());
          break;
        }
      }
    }
    writeBatch(batch);
    return Arrays.equals(examined.endKey(), range.endKey()) ? null : examined.endKey();
  }

  /** Packs the old rows of {@code uncovered}. Returns false if the budget ended first. */
  private boolean packRuns(KeyRange session, KeyRange uncovered) {
    KeyRange range = uncovered.intersect(new KeyRange(examinedKey, uncovered.endKey()));
    List<Effect> runs = new ArrayList<>();
    try (StoreIterator packs = openPacks(session)) {
      if (packs.seekForPrev(VerdictPack.addPrefix(session.endKey()))) {
        runs.addAll(VerdictPack.decode(packs.getKey(), packs.getValue()));
        range = range.startAfter(runs.getLast().key());
      }
    }
    boolean hasPack = !runs.isEmpty();
    if (isFull(runs.size(), runs.stream().mapToInt(Effect::getSizeBytes).sum())) {
      runs.clear();
    }
    int packedCount = runs.size();
    boolean isComplete = collectOldRuns(range, runs);
    StoreBatch batch = new StoreBatch();
    if (runs.size() > Math.max(1, packedCount)) {
      if (packedCount > 0) {
        batch.delete(VerdictPack.addPrefix(runs.get(packedCount - 1).key().getEncoded()));
      }
      runs.subList(packedCount, runs.size()).forEach(run -> batch.delete(run.key().getEncoded()));
      int startIndex = 0;
      int bytes = 0;
      for (int index = 0; index < runs.size(); index++) {
        bytes += runs.get(index).getSizeBytes();
        if (index == runs.size() - 1 || isFull(index + 1 - startIndex, bytes)) {
          putPack(runs.subList(startIndex, index + 1), batch);
          startIndex = index + 1;
          bytes = 0;
        }
      }
    }
    writeBatch(batch);
    budget -= hasPack ? 2 * PACK_COST : 0;
    return isComplete;
  }

  /** Leaves out the session's last run, which most reads are of. */
  private boolean collectOldRuns(KeyRange range, List<Effect> runs) {
    try (StateCursor rows = new RowCursor(store, range, Direction.ASCENDING)) {
      Effect row = rows.readNext();
      for (Effect next; row != null && (next = rows.readNext()) != null; row = next) {
        if (VerdictPack.isPackable(row)) {
          if (row.version() > maxPackedCsn) {
            return true;
          }
          runs.add(row);
        }
        examinedKey = next.key().getEncoded();
        budget -= 1 + row.getSizeBytes() / 256;
        if (budget <= 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isFull(int runCount, int bytes) {
    return runCount >= VerdictPack.MAX_RUN_COUNT || bytes >= MAX_PACK_BYTES;
  }

  /** Rewrites the pack at {@code packs} with only the runs that pass {@code isKept}. */
  private static void filterPack(StoreIterator packs, Predicate<Effect> isKept, StoreBatch batch) {
    List<Effect> runs = VerdictPack.decode(packs.getKey(), packs.getValue());
    List<Effect> kept = runs.stream().filter(isKept).toList();
    if (kept.size() < runs.size()) {
      batch.delete(packs.getKey());
      if (!kept.isEmpty()) {
        putPack(kept, batch);
      }
    }
  }

  private static void putPack(List<Effect> runs, StoreBatch batch) {
    batch.put(VerdictPack.addPrefix(runs.getLast().key().getEncoded()), VerdictPack.encode(runs));
  }

  private StoreIterator openPacks(KeyRange runs) {
    return store.openIterator(
        VerdictPack.addPrefix(runs.startKey()), VerdictPack.addPrefix(runs.endKey()));
  }

  private void writeBatch(StoreBatch batch) {
    if (!batch.isEmpty()) {
      store.write(batch);
    }
  }
}
