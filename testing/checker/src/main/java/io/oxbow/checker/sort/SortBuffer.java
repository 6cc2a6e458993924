package io.oxbow.checker.sort;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;

/** Records in memory, and after {@link #sortRecords} a cursor over them. Not thread-safe. */
final class SortBuffer implements SortedRun {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_COUNT = 1 << DIGIT_BITS;

  private final ByteWriter data = new ByteWriter(1 << 12);
  private long[] keys = new long[256];
  private int[] offsets = new int[256];
  private int recordCount;
  private int cursor = -1;

  void addRecord(long key, byte[] source, int offset, int length) {
    if (recordCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * recordCount);
      offsets = Arrays.copyOf(offsets, 2 * recordCount);
    }
    keys[recordCount] = key;
    offsets[recordCount++] = data.getLength();
    data.writeVarint(length);
    data.writeRaw(source, offset, length);
  }

  long getSizeBytes() {
    return data.getLength() + (long) recordCount * (Long.BYTES + Integer.BYTES);
  }

  /** A stable radix sort, which skips the digits in which all keys agree. */
  void sortRecords() {
    long differingBits = 0;
    for (int index = 0; index < recordCount; index++) {
      differingBits |= keys[index] ^ keys[0];
    }
    long[] sortedKeys = new long[recordCount];
    int[] sortedOffsets = new int[recordCount];
    for (int shift = 0; shift < Long.SIZE; shift += DIGIT_BITS) {
      if (getDigit(differingBits, shift) == 0) {
        continue;
      }
      int[] starts = new int[DIGIT_COUNT + 1];
      for (int index = 0; index < recordCount; index++) {
        starts[getDigit(keys[index], shift) + 1]++;
      }
      for (int digit = 0; digit < DIGIT_COUNT; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (int index = 0; index < recordCount; index++) {
        int target = starts[getDigit(keys[index], shift)]++;
        sortedKeys[target] = keys[index];
        sortedOffsets[target] = offsets[index];
      }
      System.arraycopy(sortedKeys, 0, keys, 0, recordCount);
      System.arraycopy(sortedOffsets, 0, offsets, 0, recordCount);
    }
  }

  @Override
  public boolean advanceCursor() {
    return ++cursor < recordCount;
  }

  @Override
  public long getKey() {
    return keys[cursor];
  }

  @Override
  public byte[] getPayload() {
    int offset = offsets[cursor];
    return new ByteReader(data.getBuffer(), offset, data.getLength() - offset).readBytes();
  }

  private static int getDigit(long key, int shift) {
    return (int) (key >>> shift) & (DIGIT_COUNT - 1);
  }
}
