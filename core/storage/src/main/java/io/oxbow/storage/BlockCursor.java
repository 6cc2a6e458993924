package io.oxbow.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Walks the entries of one block of a table file, whose checksum has matched. Each key shares a
 * prefix with the previous one, except at the <i>restart points</i> that the block's end lists. One
 * thread uses it.
 */
final class BlockCursor {
  /** The type and the sequence number that follow the user's key. */
  static final int KEY_SUFFIX_BYTES = 8;

  private static final VarHandle FIXED_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Of the four flags above the count, only this one leaves the layout as it is. */
  private static final int UNIFORM_KEYS_FLAG = 1 << 29;

  private static final int MAX_RESTART_COUNT = (1 << 28) - 1;

  private byte[] block = {};
  private int restartCount;
  private int entriesEnd;
  private int offset;
  private byte[] key = new byte[128];
  private int keyLength;
  private boolean sharesPrefix;
  private int valueLength;

  /** Moves before the first entry of {@code content}. Returns false if its layout is unknown. */
  boolean openBlock(byte[] content, int length) {
    block = content;
    restartCount = (int) FIXED_INT.get(content, length - Integer.BYTES) & ~UNIFORM_KEYS_FLAG;
    entriesEnd = length - (restartCount + 1) * Integer.BYTES;
    offset = 0;
    valueLength = 0;
    return restartCount > 0 && restartCount <= MAX_RESTART_COUNT;
  }

  /**
   * Moves to the next entry, and returns false at the end.
   *
   * @param hasValueLength false for an index, whose caller reads each value by {@link #readVarint}
   */
  boolean moveNext(boolean hasValueLength) {
    offset += valueLength;
    if (offset >= entriesEnd) {
      return false;
    }
    int sharedLength = (int) readVarint();
    int ownLength = (int) readVarint();
    valueLength = hasValueLength ? (int) readVarint() : 0;
    sharesPrefix = sharedLength > 0;
    keyLength = sharedLength + ownLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(block, offset, key, sharedLength, ownLength);
    offset += ownLength;
    return true;
  }

  /**
   * Moves to the newest entry of {@code userKey} in a data block, and returns whether it has one.
   */
  boolean findKey(byte[] userKey) {
    int low = 0;
    for (int high = restartCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      moveToRestart(middle);
      if (moveNext(/* hasValueLength= */ true) && compareUserKey(userKey) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    moveToRestart(low);
    while (moveNext(/* hasValueLength= */ true)) {
      int order = compareUserKey(userKey);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  boolean sharesPrefix() {
    return sharesPrefix;
  }

  /** Returns the current key without its last {@code suffixBytes}. */
  byte[] copyKey(int suffixBytes) {
    return Arrays.copyOf(key, keyLength - suffixBytes);
  }

  /** Returns RocksDB's {@code ValueType} of the current entry of a data block. */
  int getValueType() {
    return key[keyLength - KEY_SUFFIX_BYTES];
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(block, offset, offset + valueLength);
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = block[offset++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private void moveToRestart(int index) {
    offset = (int) FIXED_INT.get(block, entriesEnd + index * Integer.BYTES);
    valueLength = 0;
  }

  private int compareUserKey(byte[] userKey) {
    return Arrays.compareUnsigned(key, 0, keyLength - KEY_SUFFIX_BYTES, userKey, 0, userKey.length);
  }
}
