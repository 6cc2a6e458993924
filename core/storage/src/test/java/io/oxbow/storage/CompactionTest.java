package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileWriter;

/** What RocksDB does with a store's options, in counts of files and compactions. */
@Timeout(120)
final class CompactionTest {
  private static final int TRIGGER_FILE_COUNT = StoreOptions.COMMIT_NODE_LEVEL0_FILE_COUNT;

  // The first key bytes of the disjoint ranges for which a generation has files.
  private static final int HEADER = 0;
  private static final int HEADS = 's';
  private static final int BODIES = 0xff;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private RocksConfiguration configuration;
  private RocksDB database;

  @AfterEach
  void closeDatabase() {
    database.close();
    configuration.close();
  }

  /** Once RocksDB delays writes, each ingestion lowers their rate, until one blocks for seconds. */
  @Test
  void commitNodeStoreDelaysNoWriteBeforeAdmissionHoldsBacklog() throws RocksDBException {
    openDatabase(StoreOptions.forCommitNode(0, 2));
    // Admission holds backlog from eight times the trigger; the generations in memory add the rest.
    fillLevel0(10 * TRIGGER_FILE_COUNT);
    assertThat(database.getLongProperty("rocksdb.actual-delayed-write-rate")).isZero();
    assertThat(database.getLongProperty("rocksdb.is-write-stopped")).isZero();
  }

  @Test
  void siteNodeStoreDelaysWrites() throws RocksDBException {
    StoreOptions settings = StoreOptions.forSiteNode();
    openDatabase(settings);
    fillLevel0(8 * settings.level0FileCount());
    assertThat(database.getLongProperty("rocksdb.actual-delayed-write-rate")).isPositive();
  }

  @Test
  void everyKeyRangeLeavesLevel0InLargeBatches() throws RocksDBException {
    openDatabase(StoreOptions.forCommitNode(0, 2));
    for (int generation = 0; generation < 3 * TRIGGER_FILE_COUNT; generation++) {
      ingestFiles(HEADS, BODIES, HEADER);
      long fileCount = getLevel0FileCount();
      waitForCompactions();
      if (fileCount >= TRIGGER_FILE_COUNT) {
        assertThat(fileCount - getLevel0FileCount())
            .as("files compacted after generation %d", generation)
            .isGreaterThanOrEqualTo(TRIGGER_FILE_COUNT / 3);
      }
    }
  }

  @Test
  void releasingSnapshotDoesNotRewriteLastLevel() throws RocksDBException {
    openDatabase(StoreOptions.forSiteNode());
    Snapshot snapshot = database.getSnapshot();
    ingestFiles(BODIES);
    List<String> ingestedNames = listTableFiles();
    database.put(new byte[] {HEADER}, new byte[0]);
    database.releaseSnapshot(snapshot);
    waitForCompactions();
    assertThat(listTableFiles()).isEqualTo(ingestedNames);
  }

  private void openDatabase(StoreOptions settings) throws RocksDBException {
    RocksDB.loadLibrary();
    configuration = new RocksConfiguration(settings);
    database = RocksDB.open(configuration.getOptions(), directory.resolve("store").toString());
  }

  private void fillLevel0(int fileCount) throws RocksDBException {
    database.pauseBackgroundWork();
    while (getLevel0FileCount() < fileCount) {
      ingestFiles(HEADS, BODIES, HEADER);
    }
  }

  private long getLevel0FileCount() throws RocksDBException {
    return Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"));
  }

  private List<String> listTableFiles() {
    return database.getLiveFilesMetaData().stream().map(LiveFileMetaData::fileName).toList();
  }

  private void waitForCompactions() throws RocksDBException {
    database.enableAutoCompaction(List.of(database.getDefaultColumnFamily()));
    while (database.getLongProperty("rocksdb.compaction-pending") > 0
        || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Ingests one file for each range together. The header's is much smaller than the others. */
  private void ingestFiles(int... ranges) throws RocksDBException {
    List<String> paths = new ArrayList<>();
    for (int range : ranges) {
      paths.add(directory.resolve(range + ".sst").toString());
      try (EnvOptions environment = new EnvOptions();
          SstFileWriter writer = new SstFileWriter(environment, configuration.getOptions())) {
        writer.open(paths.getLast());
        for (int index = 0; index < (range == HEADER ? 1 : 100); index++) {
          byte[] value = new byte[100];
          random.nextBytes(value);
          writer.put(new byte[] {(byte) range, (byte) index}, value);
        }
        writer.finish();
      }
    }
    try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
      database.ingestExternalFile(paths, ingestion);
    }
  }
}
