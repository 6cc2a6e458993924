package io.oxbow.storage;

import java.nio.file.Path;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the files of a RocksDB checkpoint. Any thread may use it, and every call blocks. */
final class RocksCheckpoints {
  private static final String TABLE_FILE_SUFFIX = ".sst";

  private RocksCheckpoints() {}

  /** Returns options with a small cache of their own, so that every block is read from its file. */
  static RocksConfiguration createConfiguration() {
    RocksDB.loadLibrary();
    return new RocksConfiguration(StoreOptions.forSiteNode());
  }

  /** Reads every block of a table file. Opening the checkpoint reads the other files whole. */
  static void verifyFile(Path path) {
    if (!path.toString().endsWith(TABLE_FILE_SUFFIX)) {
      return;
    }
    try (RocksConfiguration configuration = createConfiguration();
        SstFileReader reader = new SstFileReader(configuration.getOptions())) {
      reader.open(path.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(e);
    }
  }
}
