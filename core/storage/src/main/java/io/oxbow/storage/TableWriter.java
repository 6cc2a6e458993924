package io.oxbow.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.TableOutput.Handle;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Writes one sorted run as a table file in RocksDB's format version 6, with the partitioned index
 * and filter that {@link TableLayout} expects. It takes less time than RocksDB's own writer; see
 * journal/backlog-cost.md. One thread at a time uses it.
 */
final class TableWriter implements KeyValueStore.RunWriter, StoreBatch.Visitor {
  private static final int BLOCK_BYTES = 4 << 10;

  private static final int RESTART_INTERVAL = 16;

  /** A read probes dozens of ingested files, and each false positive is a read of the disk. */
  private static final int FILTER_BITS_PER_KEY = 20;

  private static final int FILTER_PARTITION_KEY_COUNT =
      BLOCK_BYTES * Byte.SIZE / FILTER_BITS_PER_KEY;

  /** The ends of a deletion's and a value's key, with sequence number 0. */
  private static final long DELETION_SUFFIX = 0;

  private static final long VALUE_SUFFIX = Long.reverseBytes(1);

  /** A part of the index or the filter, and an upper bound of its keys. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Partition(byte[] bound, byte[] content) {}

  private final RocksRun run;
  private final TableOutput output;

  private final TableBlockBuilder dataBlock =
      new TableBlockBuilder(BLOCK_BYTES * 5 / 4, RESTART_INTERVAL);
  private final TableBlockBuilder indexBlock = new TableBlockBuilder(256, /* restartInterval= */ 1);

  /** They stay in memory until the end, since RocksDB reads adjacent partitions at once. */
  private final List<Partition> indexPartitions = new ArrayList<>();

  private final List<Partition> filterPartitions = new ArrayList<>();

  /** Those of the open partition of the filter. */
  private long[] keyHashes = new long[64];

  private int keyHashCount;
  private byte[] lastKey = new byte[128];
  private MemorySegment lastKeySegment = MemorySegment.ofArray(lastKey);
  private int lastKeyLength;
  private long entryCount;
  private long deletionCount;
  private long dataBlockCount;
  private long keyBytes;
  private long valueBytes;
  private boolean isClosed;

  TableWriter(RocksRun run) {
    this.run = run;
    output = new TableOutput(run.path());
  }

  @Override
  public void append(StoreBatch sortedBatch) {
    checkOpen();
    sortedBatch.visitOperations(this);
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    startEntry(buffer, keyOffset, keyLength, VALUE_SUFFIX, valueLength)
        .writeRaw(buffer, valueOffset, valueLength);
  }

  @Override
  public void delete(byte[] key) {
    var _ = startEntry(key, 0, key.length, DELETION_SUFFIX, 0);
    deletionCount++;
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    throw new IllegalArgumentException("a sorted run cannot contain a range deletion");
  }

  @Override
  public RocksRun finish() {
    checkOpen();
    if (entryCount == 0) {
      throw new IllegalStateException("the run " + run.path() + " has no entry");
    }
    finishDataBlock(Arrays.copyOf(lastKey, lastKeyLength), /* isLast= */ true);
    long dataBytes = output.getSizeBytes();
    Handle filter = appendPartitions(filterPartitions);
    long filterBytes = output.getSizeBytes() - dataBytes;
    Handle index = appendPartitions(indexPartitions);
    Handle properties = appendMap(listProperties(dataBytes, filterBytes, index));
    SortedMap<String, byte[]> directory = new TreeMap<>();
    directory.put(TableLayout.FILTER_BLOCK_NAME, encodeHandle(filter));
    directory.put("rocksdb.index", encodeHandle(index));
    directory.put("rocksdb.properties", encodeHandle(properties));
    output.finishFile(appendMap(directory));
    isClosed = true;
    output.close();
    return run;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      output.close();
      run.close();
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the writer of " + run.path() + " is closed");
    }
  }

  /** Returns the writer for the entry's value. */
  private ByteWriter startEntry(
      byte[] buffer, int offset, int length, long suffix, int valueLength) {
    int commonLength = findCommonLength(buffer, offset, length);
    if (dataBlock.getSizeBytes() + valueLength >= BLOCK_BYTES && dataBlock.getSizeBytes() > 0) {
      // The bound is at least the block's last key, and below the next block's first.
      finishDataBlock(
          commonLength + 1 < length
              ? Arrays.copyOfRange(buffer, offset, offset + commonLength + 1)
              : Arrays.copyOf(lastKey, lastKeyLength),
          /* isLast= */ false);
    }
    int sharedLength = dataBlock.limitSharedLength(commonLength);
    ByteWriter entry = dataBlock.startEntry(sharedLength, length + BlockCursor.KEY_SUFFIX_BYTES);
    entry.writeVarint(valueLength);
    entry.writeRaw(buffer, offset + sharedLength, length - sharedLength);
    entry.writeLong(suffix);
    recordKey(buffer, offset, length);
    valueBytes += valueLength;
    return entry;
  }

  /**
   * Returns the length of the prefix that the key shares with the last one, which it must follow.
   */
  private int findCommonLength(byte[] buffer, int offset, int length) {
    int index = Arrays.mismatch(lastKey, 0, lastKeyLength, buffer, offset, offset + length);
    if (entryCount > 0
        && (index < 0
            || index == length
            || (index < lastKeyLength
                && Byte.compareUnsigned(lastKey[index], buffer[offset + index]) > 0))) {
      throw new IllegalArgumentException(
          "key " + entryCount + " of a sorted run does not follow the previous one");
    }
    return Math.max(0, index);
  }

  private void recordKey(byte[] buffer, int offset, int length) {
    if (length > lastKey.length) {
      lastKey = new byte[2 * length];
      lastKeySegment = MemorySegment.ofArray(lastKey);
    }
    System.arraycopy(buffer, offset, lastKey, 0, length);
    lastKeyLength = length;
    if (keyHashCount == keyHashes.length) {
      keyHashes = Arrays.copyOf(keyHashes, 2 * keyHashCount);
    }
    keyHashes[keyHashCount++] = TableBlocks.hashKey(lastKeySegment, length);
    entryCount++;
    keyBytes += length + BlockCursor.KEY_SUFFIX_BYTES;
  }

  private void finishDataBlock(byte[] bound, boolean isLast) {
    ByteWriter content = dataBlock.finishBlock();
    addIndexEntry(bound, output.appendCompressedBlock(content.getBuffer(), content.getLength()));
    dataBlock.clear();
    dataBlockCount++;
    if (isLast || indexBlock.getSizeBytes() >= BLOCK_BYTES) {
      indexPartitions.add(new Partition(bound, indexBlock.finishBlock().toByteArray()));
      indexBlock.clear();
    }
    if (isLast || keyHashCount >= FILTER_PARTITION_KEY_COUNT) {
      filterPartitions.add(
          new Partition(
              bound, TableBlocks.buildFilter(keyHashes, keyHashCount, FILTER_BITS_PER_KEY)));
      run.keys().addHashes(keyHashes, keyHashCount);
      keyHashCount = 0;
    }
  }

  private void addIndexEntry(byte[] bound, Handle block) {
    ByteWriter entry = indexBlock.startEntry(/* sharedLength= */ 0, bound.length);
    entry.writeRaw(bound);
    block.writeTo(entry);
  }

  /** Returns the block that lists {@code partitions}. */
  private Handle appendPartitions(List<Partition> partitions) {
    for (Partition partition : partitions) {
      addIndexEntry(
          partition.bound(), output.appendBlock(partition.content(), partition.content().length));
    }
    return appendIndexBlock();
  }

  private Handle appendMap(SortedMap<String, byte[]> values) {
    values.forEach(
        (name, value) -> {
          ByteWriter entry = indexBlock.startEntry(/* sharedLength= */ 0, name.length());
          entry.writeVarint(value.length);
          entry.writeRaw(name.getBytes(US_ASCII));
          entry.writeRaw(value);
        });
    return appendIndexBlock();
  }

  private Handle appendIndexBlock() {
    ByteWriter content = indexBlock.finishBlock();
    Handle handle = output.appendBlock(content.getBuffer(), content.getLength());
    indexBlock.clear();
    return handle;
  }

  /** The names are those of RocksDB's table_properties.cc. */
  private SortedMap<String, byte[]> listProperties(long dataBytes, long filterBytes, Handle index) {
    SortedMap<String, byte[]> values = new TreeMap<>();
    values.put("rocksdb.block.based.table.index.type", TableLayout.TWO_LEVEL_INDEX);
    values.put("rocksdb.block.based.table.prefix.filtering", "0".getBytes(US_ASCII));
    values.put("rocksdb.block.based.table.whole.key.filtering", "1".getBytes(US_ASCII));
    values.put("rocksdb.column.family.id", encodeNumber(0));
    values.put("rocksdb.comparator", "leveldb.BytewiseComparator".getBytes(US_ASCII));
    values.put("rocksdb.compression", "LZ4".getBytes(US_ASCII));
    values.put("rocksdb.data.size", encodeNumber(dataBytes));
    values.put("rocksdb.deleted.keys", encodeNumber(deletionCount));
    values.put("rocksdb.external_sst_file.global_seqno", new byte[Long.BYTES]);
    values.put("rocksdb.external_sst_file.version", new byte[] {2, 0, 0, 0});
    values.put("rocksdb.filter.policy", "bloomfilter".getBytes(US_ASCII));
    values.put("rocksdb.filter.size", encodeNumber(filterBytes));
    values.put("rocksdb.format.version", encodeNumber(TableLayout.MIN_FORMAT_VERSION));
    values.put("rocksdb.index.key.is.user.key", encodeNumber(1));
    values.put("rocksdb.index.partitions", encodeNumber(indexPartitions.size()));
    values.put("rocksdb.index.size", encodeNumber(output.getSizeBytes() - dataBytes - filterBytes));
    values.put("rocksdb.index.value.is.delta.encoded", encodeNumber(1));
    values.put("rocksdb.key.largest.seqno", encodeNumber(0));
    values.put("rocksdb.num.data.blocks", encodeNumber(dataBlockCount));
    values.put("rocksdb.num.entries", encodeNumber(entryCount));
    values.put("rocksdb.num.filter_entries", encodeNumber(entryCount));
    values.put("rocksdb.raw.key.size", encodeNumber(keyBytes));
    values.put("rocksdb.raw.value.size", encodeNumber(valueBytes));
    values.put("rocksdb.tail.start.offset", encodeNumber(dataBytes));
    values.put("rocksdb.top-level.index.size", encodeNumber(index.length()));
    return values;
  }

  private static byte[] encodeNumber(long number) {
    ByteWriter encoded = new ByteWriter(ByteWriter.MAX_VARINT_BYTES);
    encoded.writeVarint(number);
    return encoded.toByteArray();
  }

  private static byte[] encodeHandle(Handle handle) {
    ByteWriter encoded = new ByteWriter(2 * ByteWriter.MAX_VARINT_BYTES);
    handle.writeTo(encoded);
    return encoded.toByteArray();
  }
}
