package io.oxbow.testkit;

import io.oxbow.runtime.ByteReader;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A {@link KeyValueStore} in a persistent map. Its batches go to a log on the simulated disk, so
 * crashes, copies, bit flips and checkpoints affect it through its files, as they do RocksDB.
 */
final class MemoryStore implements KeyValueStore {
  private static final SegmentLogOptions LOG_OPTIONS = new SegmentLogOptions(1 << 20, 0);
  private static final int WRITES_PER_BACKGROUND_FLUSH = 16;
  private static final int READS_PER_BAD_SECTOR_READ = 64;

  private final SimulatedDisk disk;
  private final String name;
  private final RandomGenerator random;
  private final SegmentLog log;
  private TreePMap<byte[], byte[]> entries = TreePMap.empty(Arrays::compareUnsigned);
  private int openSnapshotCount;
  private boolean closed;
  private boolean hasBadSector;

  MemoryStore(SimulatedDisk disk, String name, RandomGenerator random) {
    this.disk = disk;
    this.name = name;
    this.random = random;
    log = SegmentLog.open(disk, name, LOG_OPTIONS);
    long startPosition = log.getStartPosition();
    if (startPosition != 0) {
      log.close();
      throw new DamagedDataException("store " + name + " lacks its files before " + startPosition);
    }
    for (SegmentLog.Cursor cursor = log.scan(0); cursor.hasNext(); ) {
      StoreBatch.visitOperations(new ByteReader(cursor.readNext()), new EntryUpdater());
    }
  }

  String getName() {
    return name;
  }

  boolean isClosed() {
    return closed;
  }

  /** Makes one of the later reads fail, as one that misses the block cache would. */
  void markSectorBad() {
    hasBadSector = true;
  }

  int getOpenSnapshotCount() {
    return closed ? 0 : openSnapshotCount;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readValue(entries, key);
  }

  @Override
  public List<byte @Nullable []> multiGet(List<byte[]> keys) {
    return keys.stream().map(this::get).toList();
  }

  @Override
  public StoreIterator openIterator(byte[] startKey, byte[] endKey) {
    return new RangeIterator(new Snapshot(entries), startKey, endKey);
  }

  @Override
  public void write(StoreBatch batch) {
    checkOpen();
    disk.countOperation();
    log.append(batch.toByteArray());
    batch.visitOperations(new EntryUpdater());
    if (random.nextInt(WRITES_PER_BACKGROUND_FLUSH) == 0) {
      flush();
    }
  }

  @Override
  public RunWriter openRun() {
    return new MemoryRun.Writer();
  }

  @Override
  public void ingest(List<PreparedRun> runs) {
    flush();
    write(MemoryRun.mergeRuns(runs));
    flush();
  }

  @Override
  public void flush() {
    checkOpen();
    if (log.getUnsyncedBytes() > 0) {
      syncWithMark(log);
    }
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return new Snapshot(entries);
  }

  @Override
  public List<String> createCheckpoint(String directory) {
    flush();
    disk.delete(directory);
    StoreBatch content = new StoreBatch();
    entries.forEach(content::put);
    try (SegmentLog checkpoint = SegmentLog.open(disk, directory, LOG_OPTIONS)) {
      checkpoint.append(content.toByteArray());
      syncWithMark(checkpoint);
    }
    return disk.listFiles(directory);
  }

  @Override
  public void setCompactionPaused(boolean paused) {}

  @Override
  public long getLevel0FileCount() {
    return 0;
  }

  @Override
  public long getCompactionDebtBytes() {
    return 0;
  }

  @Override
  public long estimateKeyCount() {
    return entries.size();
  }

  @Override
  public long estimateKeyCount(byte[] startKey, byte[] endKey) {
    return entries.subMap(startKey, endKey).size();
  }

  @Override
  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  @Override
  public void close() {
    closed = true;
    log.close();
  }

  /**
   * A second sync advances the mark. After a power loss, damage above the durable mark passes for a
   * torn tail, as at the end of RocksDB's manifest.
   */
  private static void syncWithMark(SegmentLog log) {
    log.sync();
    log.append(new StoreBatch().toByteArray());
    log.sync();
  }

  private byte @Nullable [] readValue(Map<byte[], byte[]> source, byte[] key) {
    checkOpen();
    if (hasBadSector && random.nextInt(READS_PER_BAD_SECTOR_READ) == 0) {
      throw new DamagedDataException("cannot read store " + name + ": Input/output error");
    }
    byte[] value = source.get(key);
    return value == null ? null : value.clone();
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("store is closed");
    }
  }

  private final class EntryUpdater implements StoreBatch.Visitor {
    @Override
    public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
      entries =
          entries.plus(
              Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength),
              Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength));
    }

    @Override
    public void delete(byte[] key) {
      entries = entries.minus(key);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      entries = entries.minusAll(entries.subMap(startKey, endKey).keySet());
    }
  }

  private final class Snapshot implements StoreSnapshot {
    private final TreePMap<byte[], byte[]> content;
    private boolean released;

    Snapshot(TreePMap<byte[], byte[]> content) {
      checkOpen();
      this.content = content;
      openSnapshotCount++;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return readValue(getContent(), key);
    }

    @Override
    public List<byte @Nullable []> multiGet(List<byte[]> keys) {
      return keys.stream().map(this::get).toList();
    }

    @Override
    public StoreIterator openIterator(byte[] startKey, byte[] endKey) {
      return new RangeIterator(new Snapshot(getContent()), startKey, endKey);
    }

    @Override
    public void close() {
      if (!released) {
        released = true;
        openSnapshotCount--;
      }
    }

    TreePMap<byte[], byte[]> getContent() {
      if (released) {
        throw new IllegalStateException("snapshot is closed");
      }
      return content;
    }
  }

  private static final class RangeIterator implements StoreIterator {
    private final Snapshot snapshot;
    private final byte[] startKey;
    private final byte[] endKey;
    private Map.@Nullable Entry<byte[], byte[]> current;

    RangeIterator(Snapshot snapshot, byte[] startKey, byte[] endKey) {
      this.snapshot = snapshot;
      this.startKey = startKey;
      this.endKey = endKey;
    }

    @Override
    public boolean seek(byte[] key) {
      byte[] target = Arrays.compareUnsigned(key, startKey) < 0 ? startKey : key;
      return moveTo(snapshot.getContent().ceilingEntry(target));
    }

    @Override
    public boolean seekForPrev(byte[] key) {
      return moveTo(
          Arrays.compareUnsigned(key, endKey) < 0
              ? snapshot.getContent().floorEntry(key)
              : snapshot.getContent().lowerEntry(endKey));
    }

    @Override
    public boolean moveNext() {
      return moveTo(snapshot.getContent().higherEntry(getCurrent().getKey()));
    }

    @Override
    public boolean movePrevious() {
      return moveTo(snapshot.getContent().lowerEntry(getCurrent().getKey()));
    }

    @Override
    public byte[] getKey() {
      return getCurrent().getKey().clone();
    }

    @Override
    public byte[] getValue() {
      return getCurrent().getValue().clone();
    }

    @Override
    public void close() {
      snapshot.close();
    }

    private boolean moveTo(Map.@Nullable Entry<byte[], byte[]> entry) {
      boolean inRange =
          entry != null
              && Arrays.compareUnsigned(entry.getKey(), startKey) >= 0
              && Arrays.compareUnsigned(entry.getKey(), endKey) < 0;
      current = inRange ? entry : null;
      return inRange;
    }

    private Map.Entry<byte[], byte[]> getCurrent() {
      if (current == null) {
        throw new IllegalStateException("iterator is not at a key");
      }
      return current;
    }
  }
}
