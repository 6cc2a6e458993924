package io.oxbow.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Translates RocksDB's errors into this module's. */
final class RocksErrors {
  private RocksErrors() {}

  static RuntimeException translateError(RocksDBException error) {
    Status status = error.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new DamagedDataException("store is damaged: " + error.getMessage(), error);
    }
    return new UncheckedIOException(new IOException("store failed: " + error.getMessage(), error));
  }
}
