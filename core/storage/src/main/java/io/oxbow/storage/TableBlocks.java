package io.oxbow.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Checksums and compresses the blocks of RocksDB's table files, and builds and probes its Bloom
 * filters. The hash functions and LZ4 are those in RocksDB's library, which must be loaded. {@code
 * RocksVersionTest} fails on an upgrade.
 */
@SuppressWarnings("restricted")
final class TableBlocks {
  /** A compression type and a checksum follow each block. */
  static final int TRAILER_BYTES = 5;

  static final int NO_COMPRESSION = 0;
  static final int LZ4_COMPRESSION = 4;

  /** The count that RocksDB selects for 20 bits a key. */
  private static final int FILTER_PROBE_COUNT = 11;

  private static final int LAST_BYTE_MULTIPLIER = 0x6b9083d9;

  private static final int FILTER_METADATA_BYTES = 5;
  private static final int FILTER_LINE_BYTES = 64;
  private static final int MAX_FILTER_PROBE_COUNT = 30;
  private static final int FILTER_PROBE_MULTIPLIER = 0x9e3779b9;

  private static final FunctionDescriptor HASH =
      FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG);
  private static final MethodHandle HASH_KEY = linkFunction("_ZN7rocksdb6Hash64EPKcm", HASH);
  private static final MethodHandle HASH_BLOCK = linkFunction("ROCKSDB_XXH3_64bits", HASH);
  private static final MethodHandle DECOMPRESS =
      linkFunction(
          "LZ4_decompress_safe",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT));

  private static final MethodHandle COMPRESS =
      linkFunction(
          "LZ4_compress_default",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT));

  private TableBlocks() {}

  /** Returns the hash that {@link #mayMatchFilter} takes. */
  static long hashKey(MemorySegment key) {
    return hashKey(key, key.byteSize());
  }

  /** The same for the first {@code length} bytes of {@code buffer}. */
  static long hashKey(MemorySegment buffer, long length) {
    try {
      return (long) HASH_KEY.invokeExact(buffer, length);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call rocksdb::Hash64", e);
    }
  }

  /** Returns whether {@code filter} has the one format that {@link #mayMatchFilter} reads. */
  static boolean isSupportedFilter(byte[] filter) {
    int end = filter.length;
    return end >= FILTER_LINE_BYTES + FILTER_METADATA_BYTES
        && filter[end - 5] == -1
        && filter[end - 4] == 0
        && filter[end - 3] >= 1
        && filter[end - 3] <= MAX_FILTER_PROBE_COUNT
        && filter[end - 2] == 0
        && filter[end - 1] == 0;
  }

  /** Returns the filter of the first {@code count} of {@code hashes}. */
  static byte[] buildFilter(long[] hashes, int count, int bitsPerKey) {
    int end =
        Math.ceilDiv(count * bitsPerKey, FILTER_LINE_BYTES * Byte.SIZE) * FILTER_LINE_BYTES
            + FILTER_METADATA_BYTES;
    byte[] filter = new byte[end];
    filter[end - 5] = -1;
    filter[end - 3] = FILTER_PROBE_COUNT;
    for (int index = 0; index < count; index++) {
      int lineOffset = getLineOffset(filter, hashes[index]);
      int bits = (int) (hashes[index] >>> Integer.SIZE);
      for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
        int bitIndex = bits >>> (Integer.SIZE - 9);
        filter[lineOffset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
        bits *= FILTER_PROBE_MULTIPLIER;
      }
    }
    return filter;
  }

  /** The lower half of {@code hash} selects a line, and the upper half the bits in it. */
  static boolean mayMatchFilter(byte[] filter, long hash) {
    int lineOffset = getLineOffset(filter, hash);
    int bits = (int) (hash >>> Integer.SIZE);
    for (int remaining = filter[filter.length - 3]; remaining > 0; remaining--) {
      int bitIndex = bits >>> (Integer.SIZE - 9);
      if ((filter[lineOffset + (bitIndex >>> 3)] & (1 << (bitIndex & 7))) == 0) {
        return false;
      }
      bits *= FILTER_PROBE_MULTIPLIER;
    }
    return true;
  }

  /** Loads what {@link #mayMatchFilter} needs into the processor's cache, and returns its sum. */
  static int prefetchFilter(byte[] filter, long hash) {
    int lineOffset = getLineOffset(filter, hash);
    return filter[lineOffset]
        + filter[lineOffset + FILTER_LINE_BYTES - 1]
        + filter[filter.length - 3];
  }

  private static int getLineOffset(byte[] filter, long hash) {
    int lineCount = (filter.length - FILTER_METADATA_BYTES) / FILTER_LINE_BYTES;
    return (int) (((hash & 0xffffffffL) * lineCount) >>> Integer.SIZE) * FILTER_LINE_BYTES;
  }

  /**
   * Returns the length of the content of {@code stored}, a block with its trailer, or -1 if it is
   * damaged or has another compression.
   *
   * @param checksumSeed the file's value, which binds each checksum to the file and the position
   */
  static int verifyBlock(MemorySegment stored, long position, int checksumSeed) {
    long length = stored.byteSize() - TRAILER_BYTES;
    int compression = Byte.toUnsignedInt(stored.get(JAVA_BYTE, length));
    if (computeChecksum(stored, length, position, checksumSeed)
        != stored.get(JAVA_INT_UNALIGNED, length + 1)) {
      return -1;
    }
    if (compression != LZ4_COMPRESSION) {
      return compression == NO_COMPRESSION ? (int) length : -1;
    }
    int contentLength = 0;
    for (int index = getPrefixLength(stored) - 1; index >= 0; index--) {
      contentLength = contentLength << 7 | (stored.get(JAVA_BYTE, index) & 0x7f);
    }
    return contentLength;
  }

  /**
   * Writes the content of a block that {@link #verifyBlock} passed, and returns whether it could.
   */
  static boolean copyContent(MemorySegment stored, byte[] target, int contentLength) {
    int length = (int) stored.byteSize() - TRAILER_BYTES;
    if (stored.get(JAVA_BYTE, length) == NO_COMPRESSION) {
      MemorySegment.copy(stored, JAVA_BYTE, 0, target, 0, contentLength);
      return true;
    }
    int prefixLength = getPrefixLength(stored);
    try {
      return contentLength
          == (int)
              DECOMPRESS.invokeExact(
                  stored.asSlice(prefixLength),
                  MemorySegment.ofArray(target),
                  length - prefixLength,
                  contentLength);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call LZ4_decompress_safe", e);
    }
  }

  /**
   * Returns the content of {@code stored}, or null if it is missing or {@link #verifyBlock} fails.
   */
  static byte @Nullable [] decodeBlock(
      @Nullable MemorySegment stored, long position, int checksumSeed) {
    int length = stored == null ? -1 : verifyBlock(stored, position, checksumSeed);
    if (stored == null || length < 0) {
      return null;
    }
    byte[] content = new byte[length];
    return copyContent(stored, content, length) ? content : null;
  }

  /** Returns the checksum of the first {@code length} bytes of {@code stored} and the next one. */
  static int computeChecksum(MemorySegment stored, long length, long position, int checksumSeed) {
    int lastByte = Byte.toUnsignedInt(stored.get(JAVA_BYTE, length));
    int checksum = (int) hashBlock(stored, length) ^ lastByte * LAST_BYTE_MULTIPLIER;
    return checksumSeed == 0
        ? checksum
        : checksum + (checksumSeed ^ ((int) position + (int) (position >>> Integer.SIZE)));
  }

  /** Returns the length of the result in {@code target}, or 0 if that is too small. */
  static int compressBlock(byte[] content, int length, byte[] target) {
    try {
      return (int)
          COMPRESS.invokeExact(
              MemorySegment.ofArray(content), MemorySegment.ofArray(target), length, target.length);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call LZ4_compress_default", e);
    }
  }

  /** A compressed block starts with its content's length, as a varint. */
  private static int getPrefixLength(MemorySegment stored) {
    int length = 1;
    while (stored.get(JAVA_BYTE, length - 1) < 0) {
      length++;
    }
    return length;
  }

  private static long hashBlock(MemorySegment block, long length) {
    try {
      return (long) HASH_BLOCK.invokeExact(block, length);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call XXH3_64bits", e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            descriptor,
            Linker.Option.critical(/* allowHeapAccess= */ true));
  }
}
