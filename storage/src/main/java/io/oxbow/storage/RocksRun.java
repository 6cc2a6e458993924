package io.oxbow.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A table file that awaits ingestion. */
record RocksRun(Path path) implements KeyValueStore.PreparedRun {
  static RocksRun write(Path path, Options options, StoreBatch sortedBatch)
      throws RocksDBException {
    try (EnvOptions fileOptions = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(fileOptions, options)) {
      writer.open(path.toString());
      sortedBatch.visitOperations(new TableVisitor(writer));
      writer.finish();
    }
    return new RocksRun(path);
  }

  @Override
  public void close() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + path, e);
    }
  }

  private record TableVisitor(SstFileWriter writer) implements StoreBatch.Visitor {
    @Override
    public void put(byte[] key, byte[] value) {
      try {
        writer.put(key, value);
      } catch (RocksDBException e) {
        throw RocksErrors.translateError(e);
      }
    }

    @Override
    public void delete(byte[] key) {
      try {
        writer.delete(key);
      } catch (RocksDBException e) {
        throw RocksErrors.translateError(e);
      }
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      throw new IllegalArgumentException("a sorted run cannot contain a range deletion");
    }
  }
}
