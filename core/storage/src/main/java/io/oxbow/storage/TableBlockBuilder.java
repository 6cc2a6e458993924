package io.oxbow.storage;

import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;

/** Builds the blocks that {@link BlockCursor} reads, one after another. One thread uses it. */
final class TableBlockBuilder {
  private final ByteWriter output;
  private final int restartInterval;
  private int[] restartOffsets = new int[32];
  private int restartCount;

  /** The entries that may follow before the next restart point. */
  private int remainingCount;

  TableBlockBuilder(int initialCapacityBytes, int restartInterval) {
    output = new ByteWriter(initialCapacityBytes);
    this.restartInterval = restartInterval;
  }

  int getSizeBytes() {
    return output.getLength();
  }

  /**
   * Starts an entry, and returns the writer for its value's length, if it has one, the rest of its
   * key, and its value.
   *
   * @param sharedLength the result of {@link #limitSharedLength}
   */
  ByteWriter startEntry(int sharedLength, int keyLength) {
    if (remainingCount-- == 0) {
      if (restartCount == restartOffsets.length) {
        restartOffsets = Arrays.copyOf(restartOffsets, 2 * restartCount);
      }
      restartOffsets[restartCount++] = output.getLength();
      remainingCount = restartInterval - 1;
    }
    output.writeVarint(sharedLength);
    output.writeVarint(keyLength - sharedLength);
    return output;
  }

  /** Returns how much of the next key's prefix of {@code commonLength} its entry can omit. */
  int limitSharedLength(int commonLength) {
    return remainingCount == 0 ? 0 : commonLength;
  }

  /** Appends the restart points, and returns the block, which is valid until {@link #clear}. */
  ByteWriter finishBlock() {
    for (int index = 0; index < restartCount; index++) {
      writeFixedInt(output, restartOffsets[index]);
    }
    writeFixedInt(output, restartCount);
    return output;
  }

  void clear() {
    output.truncate(0);
    restartCount = 0;
    remainingCount = 0;
  }

  /** Writes 4 bytes, little-endian. */
  static void writeFixedInt(ByteWriter output, int value) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      output.writeByte(value >>> shift);
    }
  }
}
