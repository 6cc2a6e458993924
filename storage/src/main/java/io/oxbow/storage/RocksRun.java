package io.oxbow.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A table file that awaits ingestion. */
record RocksRun(Path path) implements KeyValueStore.PreparedRun {
  /** Keys and values up to this size cross JNI in direct buffers, which saves two native copies. */
  private static final int BUFFER_BYTES = 64 << 10;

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

    Writer(Path path, Options options) {
      run = new RocksRun(path);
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
      try (Arena arena = Arena.ofConfined()) {
        sortedBatch.visitOperations(
            new TableVisitor(
                writer,
                arena.allocate(BUFFER_BYTES).asByteBuffer(),
                arena.allocate(BUFFER_BYTES).asByteBuffer()));
      }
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

  private record TableVisitor(SstFileWriter writer, ByteBuffer keyBuffer, ByteBuffer valueBuffer)
      implements StoreBatch.Visitor {
    @Override
    public void put(byte[] key, byte[] value) {
      try {
        if (key.length <= BUFFER_BYTES && value.length <= BUFFER_BYTES) {
          writer.put(keyBuffer.clear().put(key).flip(), valueBuffer.clear().put(value).flip());
        } else {
          writer.put(key, value);
        }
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
