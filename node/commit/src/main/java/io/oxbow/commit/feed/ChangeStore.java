package io.oxbow.commit.feed;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link RetainedChanges}: a record's last version under its own key, and each
 * partition's range of CSNs under a zero byte and its name. One thread at a time uses it.
 */
final class ChangeStore implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final int RANGE_KEY_PREFIX = 0;

  /** The store has every key that changed in ({@code startCsn}, {@code endCsn}]. */
  record CsnRange(long startCsn, long endCsn) {}

  private final KeyValueStore store;
  private final StoreBatch batch = new StoreBatch();

  ChangeStore(Disk disk) {
    store =
        disk.openStore(
            FeedLog.CHANGES_DIRECTORY,
            new StoreOptions(16 << 20, 32 << 20, 256 << 20, 4, StoreOptions.WritePath.MEMTABLE, 2));
  }

  Map<String, CsnRange> readRanges() {
    Map<String, CsnRange> ranges = new TreeMap<>();
    byte[] startKey = {RANGE_KEY_PREFIX};
    try (StoreIterator iterator = store.openIterator(startKey, KeyRange.ALL_RECORDS.startKey())) {
      for (boolean found = iterator.seek(startKey); found; found = iterator.moveNext()) {
        byte[] key = iterator.getKey();
        ByteReader value = new ByteReader(iterator.getValue());
        value.expectVersion(FORMAT_VERSION, "retained changes");
        ranges.put(
            new ByteReader(key, 1, key.length - 1).readString(),
            new CsnRange(value.readVarint(), value.readVarint()));
      }
    }
    return ranges;
  }

  /** Queues {@code effect} for {@link #commitBatch}, as the other changes do. */
  void putEffect(Effect effect) {
    byte[] key = effect.key().getEncoded();
    byte[] value = effect.value();
    ByteWriter output =
        batch.startPut(key, 0, key.length, Long.BYTES + (value == null ? 0 : value.length));
    // A tombstone is the complement of its version.
    output.writeLong(value == null ? ~effect.version() : effect.version());
    if (value != null) {
      output.writeRaw(value);
    }
  }

  void deleteEffect(RecordKey key) {
    batch.delete(key.getEncoded());
  }

  void putRange(String partition, CsnRange range) {
    ByteWriter value = new ByteWriter(24);
    value.writeByte(FORMAT_VERSION);
    value.writeVarint(range.startCsn());
    value.writeVarint(range.endCsn());
    batch.put(createRangeKey(partition), value.toByteArray());
  }

  void deletePartition(String partition) {
    KeyRange keys = KeyRange.ofPartition(partition);
    batch.delete(createRangeKey(partition));
    batch.deleteRange(keys.startKey(), keys.endKey());
  }

  /** Applies the queued changes atomically. They are durable after {@link #flush}. */
  void commitBatch() {
    if (!batch.isEmpty()) {
      store.write(batch);
      batch.clear();
    }
  }

  void flush() {
    store.flush();
  }

  long getSizeBytes() {
    return store.getSizeBytes();
  }

  /** Opens a cursor over {@code keys} that reads from {@code view} the keys changed after it. */
  StateCursor openCursor(KeyRange keys, StateView view) {
    return new Cursor(keys, view);
  }

  @Override
  public void close() {
    store.close();
  }

  private static byte[] createRangeKey(String partition) {
    ByteWriter key = new ByteWriter(32);
    key.writeByte(RANGE_KEY_PREFIX);
    key.writeString(partition);
    return key.toByteArray();
  }

  /** Returns the first {@code limit} entries of {@code keys}. */
  List<Effect> listEffects(KeyRange keys, int limit) {
    List<Effect> effects = new ArrayList<>();
    try (StoreIterator iterator = store.openIterator(keys.startKey(), keys.endKey())) {
      for (boolean found = iterator.seek(keys.startKey());
          found && effects.size() < limit;
          found = iterator.moveNext()) {
        effects.add(decodeEffect(iterator));
      }
    }
    return effects;
  }

  private static Effect decodeEffect(StoreIterator iterator) {
    RecordKey key = RecordKey.wrap(iterator.getKey());
    byte[] stored = iterator.getValue();
    long version = new ByteReader(stored).readLong();
    return version < 0
        ? new Effect(key, ~version, null)
        : new Effect(key, version, Arrays.copyOfRange(stored, Long.BYTES, stored.length));
  }

  private final class Cursor implements StateCursor {
    private final KeyRange keys;
    private final StateView view;
    private final StoreIterator iterator;
    private boolean started;

    Cursor(KeyRange keys, StateView view) {
      this.keys = keys;
      this.view = view;
      iterator = store.openIterator(keys.startKey(), keys.endKey());
    }

    @Override
    public @Nullable Effect readNext() {
      if (!(started ? iterator.moveNext() : iterator.seek(keys.startKey()))) {
        return null;
      }
      started = true;
      Effect last = decodeEffect(iterator);
      return last.version() <= view.getPosition().getCsn() ? last : readFromView(last.key());
    }

    private Effect readFromView(RecordKey key) {
      Effect effect = view.get(key);
      if (effect == null) {
        // Only a cursor returns tombstones.
        try (StateCursor cursor =
            view.openCursor(keys.startAt(key).endAt(key), StateCursor.Direction.ASCENDING)) {
          effect = cursor.readNext();
        }
      }
      // A key that was created after the view is returned as stale, so that it counts as scanned.
      return effect == null ? new Effect(key, 0, null) : effect;
    }

    @Override
    public void close() {
      iterator.close();
    }
  }
}
