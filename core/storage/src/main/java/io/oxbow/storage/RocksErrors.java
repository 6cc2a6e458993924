package io.oxbow.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Translates RocksDB's errors into this module's, by the rule of {@link DamagedDataException}. */
final class RocksErrors {
  /** An I/O error's status names the failed operation only in its text. */
  private static final Pattern FAILED_READ =
      Pattern.compile("While (pread|reading|prefetching)|No such file");

  private RocksErrors() {}

  static RuntimeException translateError(RocksDBException error) {
    if (isDamage(error)) {
      return new DamagedDataException("store is damaged: " + error.getMessage(), error);
    }
    return new UncheckedIOException(new IOException("store failed: " + error.getMessage(), error));
  }

  private static boolean isDamage(RocksDBException error) {
    Status status = error.getStatus();
    return status != null
        && switch (status.getCode()) {
          // A damaged name or format field shows as a missing file or an unsupported format.
          case Corruption, NotFound, NotSupported -> true;
          case IOError -> FAILED_READ.matcher(String.valueOf(error.getMessage())).find();
          default -> false;
        };
  }
}
