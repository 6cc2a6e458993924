package io.oxbow.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} on one RocksDB column family. Memtables are flushed whole and in order,
 * which gives the batch-atomic prefix after a crash.
 */
final class RocksStore implements KeyValueStore {
  private static final long CLOSE_TIMEOUT_SECONDS = 30;

  private final LocalDisk disk;
  private final RocksConfiguration configuration;
  private final RocksDB database;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions readOptions = new ReadOptions();
  private final ReferenceCount references = new ReferenceCount("store", this::freeResources);
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private final CountDownLatch freed = new CountDownLatch(1);
  private final RocksReader reader;

  /** Null if RocksDB answers every read. {@link #changeLock} serializes its changes. */
  private final @Nullable TableReads tables;

  private final Object changeLock = new Object();

  /** Counts the starts and the ends of changes, so it is odd during one. */
  private final AtomicLong changeCount = new AtomicLong();

  private boolean compactionPaused;

  private RocksStore(LocalDisk disk, RocksConfiguration configuration, RocksDB database) {
    this.disk = disk;
    this.configuration = configuration;
    this.database = database;
    this.reader = new RocksReader(database, readOptions, references);
    StoreOptions options = configuration.getSettings();
    tables =
        options.getTableBlockCacheBytes() > 0 ? new TableReads(database, reader, options) : null;
  }

  static RocksStore open(LocalDisk disk, String name, StoreOptions options) {
    RocksManifest.checkHeaders(disk, name);
    RocksDB.loadLibrary();
    RocksConfiguration configuration = new RocksConfiguration(options);
    RocksStore store;
    try {
      String path = disk.resolvePath(name).toString();
      store = new RocksStore(disk, configuration, RocksDB.open(configuration.getOptions(), path));
    } catch (RocksDBException e) {
      configuration.close();
      throw RocksErrors.translateError(e);
    }
    String damage = store.findDamagedFile();
    if (damage != null) {
      store.close();
      throw new DamagedDataException(
          "store is damaged: " + damage + " is missing or has another size");
    }
    return store;
  }

  /** RocksDB notices a missing or truncated table file only once it opens that file. */
  private @Nullable String findDamagedFile() {
    return callNative(
            () -> {
              database.disableFileDeletions();
              try {
                return database.getLiveFilesMetaData().stream()
                    .filter(
                        file ->
                            Path.of(file.path(), file.fileName()).toFile().length() != file.size())
                    .map(file -> file.path() + file.fileName())
                    .findFirst();
              } finally {
                database.enableFileDeletions();
              }
            })
        .orElse(null);
  }

  static RocksStore openCheckpoint(LocalDisk disk, String directory) {
    RocksManifest.checkHeaders(disk, directory);
    RocksConfiguration configuration = RocksCheckpoints.createConfiguration();
    try {
      String path = disk.resolvePath(directory).toString();
      return new RocksStore(
          disk, configuration, RocksDB.openReadOnly(configuration.getOptions(), path));
    } catch (RocksDBException e) {
      configuration.close();
      throw RocksErrors.translateError(e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return tables == null ? reader.get(key) : multiGet(List.of(key)).getFirst();
  }

  @Override
  public List<byte @Nullable []> multiGet(List<byte[]> keys) {
    return getLeadingValues(keys, Long.MAX_VALUE);
  }

  @Override
  public List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes) {
    return tables == null
        ? KeyValueStore.super.getLeadingValues(keys, maxBytes)
        : callNative(() -> tables.getLeadingValues(keys, maxBytes));
  }

  @Override
  public boolean overlapsReads() {
    return tables != null && BlockReader.hasRing();
  }

  @Override
  public ReadStatistics getReadStatistics() {
    return tables == null ? ReadStatistics.NONE : tables.getStatistics();
  }

  @Override
  public void releaseObsoleteFiles() {
    if (tables != null) {
      synchronized (changeLock) {
        runNative(() -> tables.refreshFiles(/* isFlushed= */ false));
      }
    }
  }

  @Override
  public StoreIterator openIterator(byte[] startKey, byte[] endKey) {
    return reader.openIterator(startKey, endKey);
  }

  @Override
  public void write(StoreBatch batch) {
    if (tables == null) {
      writeBatch(batch);
      return;
    }
    runChange(
        () -> {
          tables.recordWrite(batch);
          writeBatch(batch);
        });
  }

  private void runChange(NativeAction change) {
    synchronized (changeLock) {
      changeCount.incrementAndGet();
      runNative(change);
      changeCount.incrementAndGet();
    }
  }

  private void writeBatch(StoreBatch batch) {
    runNative(
        () -> {
          try (WriteBatch nativeBatch = new WriteBatch(batch.toByteArray())) {
            database.write(writeOptions, nativeBatch);
          }
        });
  }

  @Override
  public RunWriter openRun() {
    return callNative(
        () ->
            new TableWriter(
                new RocksRun(
                    disk.createScratchPath(".sst"),
                    tables == null ? new RunKeys(0) : tables.createRunKeys())));
  }

  @Override
  public void ingest(List<PreparedRun> runs) {
    // RocksDB flushes only memtables that overlap the runs, which would break the prefix order.
    flush();
    if (runs.isEmpty()) {
      return;
    }
    List<RocksRun> files = runs.stream().map(RocksRun.class::cast).toList();
    if (tables == null) {
      ingestFiles(files);
    } else {
      runChange(() -> tables.ingestRuns(files, () -> ingestFiles(files)));
    }
    runs.forEach(PreparedRun::close);
    // A store that only ingests can miss its compactions. Setting an option schedules them.
    applyCompactionPause();
  }

  private void ingestFiles(List<RocksRun> runs) {
    List<String> paths = runs.stream().map(run -> run.path().toString()).toList();
    runNative(
        () -> {
          try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            database.ingestExternalFile(paths, options.setMoveFiles(true));
          }
        });
  }

  @Override
  public void flush() {
    if (tables == null) {
      flushMemtable();
      return;
    }
    synchronized (changeLock) {
      flushMemtable();
      runNative(() -> tables.refreshFiles(/* isFlushed= */ true));
    }
  }

  private void flushMemtable() {
    runNative(
        () -> {
          try (FlushOptions options = new FlushOptions()) {
            database.flush(options.setWaitForFlush(true).setAllowWriteStall(true));
          }
        });
  }

  @Override
  public StoreSnapshot openSnapshot() {
    references.retain();
    long openedChangeCount = changeCount.get();
    Snapshot snapshot = database.getSnapshot();
    ReadOptions options = new ReadOptions().setSnapshot(snapshot);
    Runnable freeSnapshot =
        () -> {
          options.close();
          database.releaseSnapshot(snapshot);
          references.release();
        };
    RocksSnapshot opened =
        new RocksSnapshot(options, new ReferenceCount("snapshot", freeSnapshot), openedChangeCount);
    openSnapshots.add(opened);
    return opened;
  }

  @Override
  public List<String> createCheckpoint(String directory) {
    disk.delete(directory);
    disk.createDirectory(Disk.getParent(directory));
    // After a crash, RocksDB's staging directory beside the target would pin replaced table files.
    String scratchPath = disk.createScratchName("");
    runNative(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(disk.resolvePath(scratchPath).toString());
          }
        });
    disk.rename(scratchPath, directory);
    disk.syncDirectory(Disk.getParent(directory));
    return disk.listFiles(directory);
  }

  @Override
  public synchronized void setCompactionPaused(boolean paused) {
    if (paused != compactionPaused) {
      compactionPaused = paused;
      applyCompactionPause();
    }
  }

  private synchronized void applyCompactionPause() {
    MutableColumnFamilyOptions change =
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(compactionPaused).build();
    runNative(() -> database.setOptions(change));
  }

  @Override
  public long getLevel0FileCount() {
    return Long.parseLong(callNative(() -> database.getProperty("rocksdb.num-files-at-level0")));
  }

  /**
   * RocksDB's own estimate counts each byte about eleven times for every level below it, so a limit
   * on it would admit less backlog the larger the store is.
   */
  @Override
  public long getCompactionDebtBytes() {
    return callNative(
        () -> {
          Map<String, String> statistics = database.getMapProperty("rocksdb.cfstats");
          Options options = configuration.getOptions();
          int lastLevel = options.numLevels() - 1;
          double proportionalBytes = getLevelBytes(statistics, lastLevel);
          double debtBytes = 0;
          for (int level = lastLevel - 1; level >= 0; level--) {
            proportionalBytes /= options.maxBytesForLevelMultiplier();
            double targetBytes =
                Math.max(proportionalBytes, (double) options.maxBytesForLevelBase());
            debtBytes += Math.max(0, getLevelBytes(statistics, level) - targetBytes);
          }
          return (long) debtBytes;
        });
  }

  private static double getLevelBytes(Map<String, String> statistics, int level) {
    return Double.parseDouble(statistics.getOrDefault("compaction.L" + level + ".SizeBytes", "0"));
  }

  @Override
  public long estimateKeyCount() {
    return callNative(() -> database.getLongProperty("rocksdb.estimate-num-keys"));
  }

  @Override
  public long estimateKeyCount(byte[] startKey, byte[] endKey) {
    return callNative(database::getLiveFilesMetaData).stream()
        .filter(
            file ->
                Arrays.compareUnsigned(startKey, file.smallestKey()) <= 0
                    && Arrays.compareUnsigned(file.largestKey(), endKey) < 0)
        .mapToLong(file -> Math.max(0, file.numEntries() - 2 * file.numDeletions()))
        .sum();
  }

  @Override
  public long getSizeBytes() {
    return callNative(() -> database.getLongProperty("rocksdb.live-sst-files-size"));
  }

  /** Waits for calls on other threads, because the caller may go on to replace the directory. */
  @Override
  public void close() {
    openSnapshots.forEach(RocksSnapshot::close);
    references.close();
    try {
      if (!freed.await(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            "store is still in use " + CLOSE_TIMEOUT_SECONDS + " s after close");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void freeResources() {
    if (tables != null) {
      tables.close();
    }
    database.close();
    writeOptions.close();
    readOptions.close();
    configuration.close();
    freed.countDown();
  }

  private void runNative(NativeAction action) {
    callNative(
        () -> {
          action.run();
          return true;
        });
  }

  @CanIgnoreReturnValue
  private <T> T callNative(NativeCall<T> call) {
    references.retain();
    try {
      return call.call();
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(e);
    } finally {
      references.release();
    }
  }

  private interface NativeAction {
    void run() throws RocksDBException;
  }

  private interface NativeCall<T> {
    T call() throws RocksDBException;
  }

  private final class RocksSnapshot extends RocksReader implements StoreSnapshot {
    private final ReferenceCount snapshotReferences;
    private final long openedChangeCount;

    RocksSnapshot(ReadOptions options, ReferenceCount snapshotReferences, long openedChangeCount) {
      super(database, options, snapshotReferences);
      this.snapshotReferences = snapshotReferences;
      this.openedChangeCount = openedChangeCount;
    }

    /** Until the store's next change, a snapshot is the latest state, which is cheaper to read. */
    @Override
    public byte @Nullable [] get(byte[] key) {
      snapshotReferences.retain();
      try {
        if (isLatest()) {
          byte[] value = RocksStore.this.get(key);
          if (isLatest()) {
            return value;
          }
        }
        return super.get(key);
      } finally {
        snapshotReferences.release();
      }
    }

    private boolean isLatest() {
      return tables != null && openedChangeCount % 2 == 0 && changeCount.get() == openedChangeCount;
    }

    @Override
    public void close() {
      openSnapshots.remove(this);
      snapshotReferences.close();
    }
  }
}
