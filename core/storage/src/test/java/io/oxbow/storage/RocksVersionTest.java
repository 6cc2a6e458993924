package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

class RocksVersionTest {
  @Test
  void libraryHasTheVersionThatNativeTableWriterWasWrittenFor() {
    RocksDB.loadLibrary();

    assertThat(RocksDB.rocksdbVersion())
        .as(
            "NativeTableWriter builds a rocksdb_sstfilewriter_t. Before changing the expected"
                + " version, check in RocksDB's db/c.cc that its only field is an SstFileWriter*. TableReads parses table files, and leaves a format that it does not know to RocksDB: TableReadsTest must pass")
        .hasToString("11.8.1");
  }
}
