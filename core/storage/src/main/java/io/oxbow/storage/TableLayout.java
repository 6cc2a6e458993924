package io.oxbow.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.oxbow.runtime.ByteReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The top level of one table file's index and filter, both of which are partitioned, with slots for
 * their partitions. Any thread may use it.
 *
 * @param keySuffixBytes what follows the user's key in the bounds of its indexes
 * @param hasMissedKeys for each partition of the filter, whether a key in its range was read in
 *     vain
 */
@SuppressWarnings("ArrayRecordComponent")
record TableLayout(
    BlockReader.Source source,
    int checksumSeed,
    int keySuffixBytes,
    BlockIndex indexPartitions,
    BlockIndex filterPartitions,
    MetadataCache.Slots<BlockIndex> indexes,
    MetadataCache.Slots<byte[]> filters,
    boolean[] hasMissedKeys) {
  static final int FOOTER_BYTES = 53;
  static final int CHECKSUM_SEED_OFFSET = 9;
  static final int DIRECTORY_LENGTH_OFFSET = 13;
  static final int FORMAT_VERSION_OFFSET = 41;
  static final int MAGIC_OFFSET = 45;
  static final long MAGIC = 0x88e241b785f4cff7L;
  static final int XXH3_CHECKSUM = 4;
  static final int MIN_FORMAT_VERSION = 6;

  static final byte[] TWO_LEVEL_INDEX = {2, 0, 0, 0};
  static final String FILTER_BLOCK_NAME = "partitionedfilter.rocksdb.BuiltinBloomFilter";

  private static final int MAX_FORMAT_VERSION = 7;
  private static final byte[] TRUE = {1};

  /**
   * Returns null if the file is damaged, has range deletions, or was written with other options.
   */
  static @Nullable TableLayout readLayout(
      BlockReader.Source source, long fileBytes, MetadataCache.FileScope cache) {
    try (Arena arena = Arena.ofConfined()) {
      long footerPosition = fileBytes - FOOTER_BYTES;
      MemorySegment footer = BlockReader.readRange(source, footerPosition, FOOTER_BYTES, arena);
      if (footer == null || !isSupportedFooter(footer)) {
        return null;
      }
      // A damaged seed or length fails the checksum of the directory.
      Blocks blocks =
          new Blocks(source, footer.get(JAVA_INT_UNALIGNED, CHECKSUM_SEED_OFFSET), arena);
      int length = footer.get(JAVA_INT_UNALIGNED, DIRECTORY_LENGTH_OFFSET);
      long position = footerPosition - length - TableBlocks.TRAILER_BYTES;
      if (length < 0 || length > BlockReader.MAX_RANGE_BYTES || position < 0) {
        return null;
      }
      Map<String, byte[]> directory = parseMap(blocks.readBlock(position, length));
      Map<String, byte[]> properties =
          parseMap(blocks.readBlock(directory.get("rocksdb.properties")));
      if (directory.containsKey("rocksdb.range_del")
          || !Arrays.equals(properties.get("rocksdb.block.based.table.index.type"), TWO_LEVEL_INDEX)
          || !Arrays.equals(properties.get("rocksdb.index.value.is.delta.encoded"), TRUE)) {
        return null;
      }
      int suffixBytes =
          Arrays.equals(properties.get("rocksdb.index.key.is.user.key"), TRUE)
              ? 0
              : BlockCursor.KEY_SUFFIX_BYTES;
      BlockIndex index =
          BlockIndex.parseBlock(blocks.readBlock(directory.get("rocksdb.index")), suffixBytes);
      BlockIndex filter =
          BlockIndex.parseBlock(blocks.readBlock(directory.get(FILTER_BLOCK_NAME)), suffixBytes);
      return index == null || filter == null
          ? null
          : new TableLayout(
              source,
              blocks.checksumSeed(),
              suffixBytes,
              index,
              filter,
              cache.createSlots(index.getBlockCount()),
              cache.createSlots(filter.getBlockCount()),
              new boolean[filter.getBlockCount()]);
    }
  }

  long getSizeBytes() {
    return indexPartitions.getSizeBytes()
        + filterPartitions.getSizeBytes()
        + (long) Long.BYTES * (indexPartitions.getBlockCount() + filterPartitions.getBlockCount());
  }

  private static boolean isSupportedFooter(MemorySegment footer) {
    int version = footer.get(JAVA_INT_UNALIGNED, FORMAT_VERSION_OFFSET);
    return footer.get(JAVA_LONG_UNALIGNED, MAGIC_OFFSET) == MAGIC
        && footer.get(JAVA_BYTE, 0) == XXH3_CHECKSUM
        && version >= MIN_FORMAT_VERSION
        && version <= MAX_FORMAT_VERSION;
  }

  private static Map<String, byte[]> parseMap(byte @Nullable [] content) {
    Map<String, byte[]> values = new HashMap<>();
    BlockCursor cursor = new BlockCursor();
    if (content != null && cursor.openBlock(content, content.length)) {
      while (cursor.moveNext(/* hasValueLength= */ true)) {
        values.put(new String(cursor.copyKey(0), StandardCharsets.UTF_8), cursor.copyValue());
      }
    }
    return values;
  }

  /** Reads blocks of any size. A missing or damaged one is null. */
  private record Blocks(BlockReader.Source source, int checksumSeed, Arena arena) {
    byte @Nullable [] readBlock(byte @Nullable [] handle) {
      if (handle == null) {
        return null;
      }
      ByteReader input = new ByteReader(handle);
      return readBlock(input.readVarint(), Math.toIntExact(input.readVarint()));
    }

    byte @Nullable [] readBlock(long position, int length) {
      return TableBlocks.decodeBlock(
          BlockReader.readRange(source, position, length + TableBlocks.TRAILER_BYTES, arena),
          position,
          checksumSeed);
    }
  }
}
