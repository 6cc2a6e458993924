package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

class RocksVersionTest {
  @Test
  void libraryHasTheVersionThatTableWriterWasWrittenFor() {
    RocksDB.loadLibrary();

    assertThat(RocksDB.rocksdbVersion())
        .as(
            "TableWriter and TableReads depend on the format of table files. Before changing the expected version, run TableWriterTest and TableReadsTest")
        .hasToString("11.8.1");
  }
}
