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
        // Ranges of one direct copy cross JNI with no copy of each key and value.
        ByteBuffer copy = arena.allocate(sortedBatch.getSizeBytes()).asByteBuffer();
        copy.put(0, sortedBatch.getBuffer(), 0, sortedBatch.getSizeBytes());
        sortedBatch.visitOperations(new TableVisitor(writer, copy, copy.duplicate()));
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
    public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
      try {
        writer.put(
            keyBuffer.limit(keyOffset + keyLength).position(keyOffset),
            valueBuffer.limit(valueOffset + valueLength).position(valueOffset));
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
