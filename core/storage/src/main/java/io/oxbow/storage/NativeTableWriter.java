package io.oxbow.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds one batch to a table file through RocksDB's C API. Its JNI method calls back into the JVM
 * four times for each record, which is a third of the cost of writing the file.
 *
 * <p>The C API's writer is a struct whose only field is the pointer that {@link SstFileWriter} also
 * holds. This is the only class that depends on RocksDB's internals, and {@code RocksVersionTest}
 * fails on an upgrade.
 */
@SuppressWarnings("restricted")
final class NativeTableWriter implements StoreBatch.Visitor {
  private static final MethodHandle PUT =
      linkFunction(
          "rocksdb_sstfilewriter_put",
          FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS));

  private final SstFileWriter writer;
  private final MemorySegment writerStruct;
  private final MemorySegment errorPointer;
  private final long batchAddress;

  private NativeTableWriter(Arena arena, SstFileWriter writer, StoreBatch batch) {
    this.writer = writer;
    writerStruct = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
    errorPointer = arena.allocate(ADDRESS);
    batchAddress =
        arena
            .allocateFrom(
                JAVA_BYTE,
                MemorySegment.ofArray(batch.getBuffer()),
                JAVA_BYTE,
                0,
                batch.getSizeBytes())
            .address();
  }

  /** {@code writer} must stay open during the call. */
  static void appendBatch(SstFileWriter writer, StoreBatch sortedBatch) {
    try (Arena arena = Arena.ofConfined()) {
      sortedBatch.visitOperations(new NativeTableWriter(arena, writer, sortedBatch));
    }
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    try {
      PUT.invokeExact(
          writerStruct,
          batchAddress + keyOffset,
          (long) keyLength,
          batchAddress + valueOffset,
          (long) valueLength,
          errorPointer);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call rocksdb_sstfilewriter_put", e);
    }
    // The message is not freed, because a failed write stops the node.
    if (errorPointer.get(JAVA_LONG, 0) != 0) {
      String message = errorPointer.get(ADDRESS, 0).reinterpret(Long.MAX_VALUE).getString(0);
      throw new UncheckedIOException(new IOException("cannot write a table file: " + message));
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

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
  }
}
