package io.oxbow.commit.cache;

import io.oxbow.runtime.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts cache entries by key and keeps the newest of each key. It copies the keys into one array,
 * which fits the processor's cache where the scattered entries do not. It is a
 * most-significant-digit sort over several key bytes at a time: each pass packs a digit and an
 * index into one long.
 */
public final class EntrySorter {
  private static final int DIGIT_LENGTH_BITS = 3;
  private static final int MAX_DIGIT_BYTES = 7;

  private static final int MAX_INSERTION_SORT_COUNT = 6;
  private static final int MIN_RADIX_SORT_COUNT = 192;

  /** A thread reuses a buffer up to this size, which then stays in the processor's cache. */
  private static final int MAX_REUSED_BYTES = 4 << 20;

  private static final ThreadLocal<ByteWriter> KEYS =
      ThreadLocal.withInitial(() -> new ByteWriter(256));

  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] keys;

  /** Where each entry's key starts in {@link #keys}, and where the last one ends. */
  private final int[] keyOffsets;

  /** The entries' indexes in their current order. The output overwrites the finished ones. */
  private final int[] order;

  private final long[] packed;

  /** The other array of a radix sort, and its counts. Allocated at the first use. */
  private long[] scratch = {};

  private int[] offsetsByByte = {};
  private int outputCount;

  private EntrySorter(CacheWindow window, long[] addresses) {
    ByteWriter output = KEYS.get();
    output.truncate(0);
    keyOffsets = new int[addresses.length + 1];
    order = new int[addresses.length];
    packed = new long[addresses.length];
    for (int index = 0; index < addresses.length; index++) {
      Prefetching.loadEntryBatch(window, addresses, index);
      long address = addresses[index];
      byte[] segment = window.getSegment(address);
      order[index] = index;
      keyOffsets[index] = output.getLength();
      output.writeRaw(
          segment, CacheWindow.getKeyOffset(address), CacheWindow.getKeyLength(segment, address));
    }
    keyOffsets[addresses.length] = output.getLength();
    // The word that starts at any byte of a key must be in the array.
    output.writeLong(0);
    keys = output.getBuffer();
    if (keys.length > MAX_REUSED_BYTES) {
      KEYS.remove();
    }
  }

  /** Returns the newest entry of each key in key order. {@code addresses} must ascend. */
  public static long[] sortLatest(CacheWindow window, long[] addresses) {
    if (addresses.length < 2) {
      return addresses;
    }
    EntrySorter sorter = new EntrySorter(window, addresses);
    sorter.sortRange(0, addresses.length, 0);
    long[] sorted = new long[sorter.outputCount];
    Arrays.setAll(sorted, index -> addresses[sorter.order[index]]);
    return sorted;
  }

  /** Sorts two or more entries whose keys agree on {@code depth} bytes, and emits them. */
  private void sortRange(int from, int to, int depth) {
    if (to - from <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(from, to, depth);
      return;
    }
    int digitDepth = findCommonPrefixLength(from, to, depth);
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(order.length - 1);
    int digitBytes =
        Math.min(MAX_DIGIT_BYTES, (Long.SIZE - 1 - DIGIT_LENGTH_BITS - indexBits) / Byte.SIZE);
    for (int index = from; index < to; index++) {
      packed[index] = readDigit(order[index], digitDepth, digitBytes) << indexBits | order[index];
    }
    sortDigits(from, to, indexBits);
    long indexMask = (1L << indexBits) - 1;
    for (int index = from; index < to; index++) {
      order[index] = (int) (packed[index] & indexMask);
    }
    for (int start = from, end; start < to; start = end) {
      long digit = packed[start] >>> indexBits;
      end = start + 1;
      while (end < to && packed[end] >>> indexBits == digit) {
        end++;
      }
      boolean keyEnded = (digit & ((1 << DIGIT_LENGTH_BITS) - 1)) < digitBytes;
      if (end - start == 1 || keyEnded) {
        order[outputCount++] = order[end - 1];
      } else {
        sortRange(start, end, digitDepth + digitBytes);
      }
    }
  }

  /**
   * Like {@link #sortRange}. The range's entries of one key are in the order of their addresses.
   */
  private void sortByInsertion(int from, int to, int depth) {
    // The output never passes the input, since each entry adds at most one element.
    int startCount = outputCount;
    for (int index = from; index < to; index++) {
      int entryIndex = order[index];
      int position = outputCount;
      int comparison = 1;
      while (position > startCount
          && (comparison = compareKeys(entryIndex, order[position - 1], depth)) < 0) {
        position--;
      }
      if (comparison == 0) {
        order[position - 1] = entryIndex;
      } else {
        for (int moved = outputCount++; moved > position; moved--) {
          order[moved] = order[moved - 1];
        }
        order[position] = entryIndex;
      }
    }
  }

  /** Sorts a range of {@link #packed}, whose lowest {@code indexBits} already ascend. */
  private void sortDigits(int from, int to, int indexBits) {
    if (to - from < MIN_RADIX_SORT_COUNT) {
      Arrays.sort(packed, from, to);
      return;
    }
    if (scratch.length == 0) {
      scratch = new long[packed.length];
      offsetsByByte = new int[1 << Byte.SIZE];
    }
    long varyingBits = 0;
    for (int index = from; index < to; index++) {
      varyingBits |= packed[index] ^ packed[from];
    }
    varyingBits &= -1L << indexBits;
    long[] source = packed;
    long[] target = scratch;
    int passCount = 0;
    for (; varyingBits != 0; passCount++) {
      int shift = Long.numberOfTrailingZeros(varyingBits);
      varyingBits &= ~(0xffL << shift);
      distributeByByte(source, target, from, to, shift);
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    if (passCount % 2 == 1) {
      System.arraycopy(scratch, from, packed, from, to - from);
    }
  }

  /** One stable pass of a counting sort, by the 8 bits from {@code shift}. */
  private void distributeByByte(long[] source, long[] target, int from, int to, int shift) {
    int[] offsets = offsetsByByte;
    Arrays.fill(offsets, 0);
    for (int index = from; index < to; index++) {
      offsets[(int) (source[index] >>> shift) & 0xff]++;
    }
    for (int value = 0, offset = from; value < offsets.length; value++) {
      int count = offsets[value];
      offsets[value] = offset;
      offset += count;
    }
    for (int index = from; index < to; index++) {
      target[offsets[(int) (source[index] >>> shift) & 0xff]++] = source[index];
    }
  }

  private int compareKeys(int leftIndex, int rightIndex, int depth) {
    return Arrays.compareUnsigned(
        keys,
        keyOffsets[leftIndex] + depth,
        keyOffsets[leftIndex + 1],
        keys,
        keyOffsets[rightIndex] + depth,
        keyOffsets[rightIndex + 1]);
  }

  /** Returns the key's bytes from {@code depth}, padded with zeros, and then how many it has. */
  private long readDigit(int entryIndex, int depth, int digitBytes) {
    int offset = keyOffsets[entryIndex] + depth;
    int length = Math.min(digitBytes, keyOffsets[entryIndex + 1] - offset);
    if (length == 0) {
      return 0;
    }
    long digit = readWord(offset) >>> (Long.SIZE - Byte.SIZE * length);
    return digit << (Byte.SIZE * (digitBytes - length) + DIGIT_LENGTH_BITS) | length;
  }

  private long readWord(int offset) {
    return (long) BIG_ENDIAN_LONG.get(keys, offset);
  }

  private int findCommonPrefixLength(int from, int to, int depth) {
    int firstOffset = keyOffsets[order[from]];
    int length = keyOffsets[order[from] + 1] - firstOffset;
    for (int index = to - 1; index > from && length > depth; index--) {
      int offset = keyOffsets[order[index]];
      length = Math.min(length, keyOffsets[order[index] + 1] - offset);
      for (int position = depth; position < length; position += Long.BYTES) {
        long difference = readWord(firstOffset + position) ^ readWord(offset + position);
        if (difference != 0) {
          length = Math.min(length, position + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
        }
      }
    }
    return length;
  }
}
