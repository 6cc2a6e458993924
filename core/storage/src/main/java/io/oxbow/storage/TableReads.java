package io.oxbow.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Answers point reads of a store's latest state from its table files, without RocksDB, whose Java
 * build blocks a thread for each read of the disk. Table files are immutable, and a compaction
 * changes no answer, so a list of them stays right until the next ingestion or flush. RocksDB still
 * answers for the keys in its memtable, and for whatever {@link TableLookup} cannot read.
 *
 * <p>Any thread may read. Changes must be serialized. journal/cold-reads.md has the measurements.
 */
final class TableReads {
  /** A filter of this share of the memtable's size has about 10 bits for each small record. */
  private static final int MEMTABLE_BYTES_PER_FILTER_BYTE = 64;

  /** The table files at one time, and the keys that have been written since. */
  private record Version(
      List<TableLookup.Run> runs, MemtableKeys memtableKeys, ReferenceCount references) {}

  private final RocksDB database;
  private final KeyValueReader fallback;
  private final StoreOptions options;
  private final MetadataCache cache;
  private final DataBlockCache blockCache;
  private final IngestionFilters ingestionFilters;
  private final LongAdder blockReadCount = new LongAdder();
  private final LongAdder fallbackCount = new LongAdder();
  private Map<String, TableFile> filesByName = Map.of();
  private long listedVersionNumber = -1;
  private Version version;

  /** The memtable of {@code database} must be empty. */
  TableReads(RocksDB database, KeyValueReader fallback, StoreOptions options) {
    this.database = database;
    this.fallback = fallback;
    this.options = options;
    long ingestionFilterBytes = options.metadataCacheBytes() / 4;
    ingestionFilters = new IngestionFilters(ingestionFilterBytes);
    cache = new MetadataCache(options.metadataCacheBytes() - ingestionFilterBytes);
    blockCache = new DataBlockCache(options.getTableBlockCacheBytes());
    version = createVersion(createMemtableKeys());
  }

  KeyValueStore.ReadStatistics getStatistics() {
    return new KeyValueStore.ReadStatistics(
        blockReadCount.sum(), fallbackCount.sum(), cache.getSizeBytes());
  }

  /** Precedes the write of {@code batch}. */
  void recordWrite(StoreBatch batch) {
    batch.visitOperations(version.memtableKeys());
  }

  RunKeys createRunKeys() {
    return ingestionFilters.createRunKeys();
  }

  /** {@code ingestion} adds {@code runs} to the database. */
  void ingestRuns(List<RocksRun> runs, Runnable ingestion) throws RocksDBException {
    try {
      ingestionFilters.startIngestion(
          runs,
          version.runs().stream()
              .map(TableLookup.Run::sharedFilter)
              .filter(Objects::nonNull)
              .distinct()
              .count());
      ingestion.run();
      refreshFiles(/* isFlushed= */ false);
    } finally {
      ingestionFilters.endIngestion();
    }
  }

  /** Lists the files if they changed. {@code isFlushed} says that they hold every earlier write. */
  void refreshFiles(boolean isFlushed) throws RocksDBException {
    long number = database.getLongProperty("rocksdb.current-super-version-number");
    if (number == listedVersionNumber) {
      return;
    }
    listedVersionNumber = number;
    Version previous = version;
    Version next = createVersion(isFlushed ? createMemtableKeys() : previous.memtableKeys());
    synchronized (this) {
      version = next;
    }
    previous.references().close();
    cache.removeClosedFiles();
  }

  /** No thread may read during or after this call. */
  void close() {
    blockCache.close();
    version.references().close();
  }

  /** See {@link KeyValueStore#getLeadingValues}. */
  List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    long sizeBytes = 0;
    for (TableLookup.Key key : lookUpKeys(keys, maxBytes)) {
      if (sizeBytes >= maxBytes) {
        break;
      }
      byte[] value = key.value;
      if (key.state == TableLookup.State.UNKNOWN) {
        fallbackCount.increment();
        value = fallback.get(key.bytes);
      }
      values.add(value);
      sizeBytes += value == null ? 0 : value.length;
    }
    return values;
  }

  private TableLookup.Key[] lookUpKeys(List<byte[]> keys, long maxBytes) {
    TableLookup.Key[] results = new TableLookup.Key[keys.size()];
    TableLookup.Key[] searched = new TableLookup.Key[keys.size()];
    int searchedCount = 0;
    Version current = retainVersion();
    try {
      for (int index = 0; index < results.length; index++) {
        TableLookup.Key key = new TableLookup.Key(keys.get(index));
        results[index] = key;
        if (current.memtableKeys().mayContain(key.hash)) {
          key.state = TableLookup.State.UNKNOWN;
        } else {
          searched[searchedCount++] = key;
        }
      }
      TableLookup lookup =
          new TableLookup(current.runs(), blockCache, Arrays.copyOf(searched, searchedCount));
      lookup.readValues(maxBytes);
      blockReadCount.add(lookup.getReadCount());
      return results;
    } finally {
      current.references().release();
    }
  }

  private synchronized Version retainVersion() {
    version.references().retain();
    return version;
  }

  private MemtableKeys createMemtableKeys() {
    return new MemtableKeys(options.memtableBytes() / MEMTABLE_BYTES_PER_FILTER_BYTE);
  }

  /** RocksDB lists level 0 newest first, and each other level in key order. */
  private Version createVersion(MemtableKeys memtableKeys) {
    Map<String, TableFile> files = new HashMap<>();
    List<TableLookup.Run> runs = new ArrayList<>();
    for (LevelMetaData level : database.getColumnFamilyMetaData().levels()) {
      List<TableFile> levelFiles = new ArrayList<>();
      for (SstFileMetaData metadata : level.files()) {
        TableFile file = filesByName.get(metadata.fileName());
        if (file == null) {
          file = new TableFile(metadata, options.usesDirectReads(), cache);
          file.sharedFilter = ingestionFilters.findFilter(file.path);
        } else {
          file.references.retain();
        }
        if (level.level() > 0) {
          file.sharedFilter = null;
        }
        files.put(metadata.fileName(), file);
        levelFiles.add(file);
      }
      if (level.level() == 0) {
        levelFiles.forEach(file -> runs.add(new TableLookup.Run(List.of(file), file.sharedFilter)));
      } else if (!levelFiles.isEmpty()) {
        runs.add(new TableLookup.Run(List.copyOf(levelFiles), null));
      }
    }
    filesByName = files;
    return new Version(
        runs,
        memtableKeys,
        new ReferenceCount(
            "store", () -> files.values().forEach(file -> file.references.release())));
  }
}
