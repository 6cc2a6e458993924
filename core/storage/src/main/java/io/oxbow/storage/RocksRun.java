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
record RocksRun(Path path, RunKeys keys) implements KeyValueStore.PreparedRun {

  @Override
  public void close() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + path, e);
    }
  }

  /** Writes the file. The native writer has its own copy of the options. */
  static final class Writer implements KeyValueStore.RunWriter {
    private final RocksRun run;
    private final SstFileWriter writer;
    private boolean closed;

    Writer(Path path, RunKeys keys, Options options) {
      run = new RocksRun(path, keys);
      try (EnvOptions fileOptions = new EnvOptions()) {
        writer = new SstFileWriter(fileOptions, options);
      }
      try {
        writer.open(path.toString());
      } catch (RocksDBException e) {
        writer.close();
        throw RocksErrors.translateError(e);
      }
    }

    @Override
    public void append(StoreBatch sortedBatch) {
      checkOpen();
      NativeTableWriter.appendBatch(writer, sortedBatch);
      run.keys().addBatch(sortedBatch);
    }

    @Override
    public RocksRun finish() {
      checkOpen();
      try {
        writer.finish();
      } catch (RocksDBException e) {
        throw RocksErrors.translateError(e);
      }
      closed = true;
      writer.close();
      return run;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        writer.close();
        run.close();
      }
    }

    private void checkOpen() {
      if (closed) {
        throw new IllegalStateException("the writer of " + run.path() + " is closed");
      }
    }
  }
}
