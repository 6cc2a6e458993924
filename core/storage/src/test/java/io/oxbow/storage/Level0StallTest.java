package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Once RocksDB delays writes, each ingestion lowers their rate, until one small generation blocks a
 * commit node's flush loop for seconds.
 */
final class Level0StallTest {
  /** Admission holds backlog from six times the trigger; the generations in memory add the rest. */
  private static final int FILE_COUNT = 8 * StoreOptions.COMMIT_NODE_LEVEL0_FILE_COUNT;

  @TempDir Path directory;

  @Test
  void commitNodeStoreDelaysNoWriteBeforeAdmissionHoldsBacklog() throws RocksDBException {
    assertThat(measureDelayedWriteRate(StoreOptions.forCommitNode(0, 2), FILE_COUNT)).isZero();
  }

  @Test
  void siteNodeStoreDelaysWrites() throws RocksDBException {
    StoreOptions settings = StoreOptions.forSiteNode();
    assertThat(measureDelayedWriteRate(settings, 8 * settings.level0FileCount())).isPositive();
  }

  /** Returns the limit in bytes a second with {@code fileCount} files in level 0; 0 for none. */
  private long measureDelayedWriteRate(StoreOptions settings, int fileCount)
      throws RocksDBException {
    RocksDB.loadLibrary();
    try (RocksConfiguration configuration = new RocksConfiguration(settings);
        RocksDB database =
            RocksDB.open(configuration.getOptions(), directory.resolve("store").toString())) {
      database.pauseBackgroundWork();
      while (Long.parseLong(database.getProperty("rocksdb.num-files-at-level0")) < fileCount) {
        ingestFile(database, configuration.getRunOptions());
      }
      return database.getLongProperty("rocksdb.actual-delayed-write-rate");
    }
  }

  private void ingestFile(RocksDB database, Options options) throws RocksDBException {
    String path = directory.resolve("run.sst").toString();
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options);
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
      writer.open(path);
      writer.put(new byte[] {1}, new byte[] {1});
      writer.finish();
      database.ingestExternalFile(List.of(path), ingestion);
    }
  }
}
