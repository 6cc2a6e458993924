package io.oxbow.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * One index block of a table file: for each block that it lists, an upper bound of its keys and its
 * position. The bounds' common prefix is kept once, so an entry takes about 40 bytes. Any thread
 * may use it.
 */
final class BlockIndex {
  private static final int OVERHEAD_BYTES = 128;

  /** The common prefix, and then the rest of each bound. */
  private final byte[] bounds;

  /** Where the prefix ends, and then where each bound does. */
  private final int[] boundEnds;

  /** The first 8 bytes of each bound's rest, which decide most steps of a search. */
  private final long[] boundWords;

  private final long[] positions;
  private final int[] lengths;

  private final AtomicLongArray cacheAddresses;

  private record Entry(byte[] bound, long position, int length) {}

  private BlockIndex(List<Entry> entries) {
    byte[] first = entries.getFirst().bound();
    int mismatch = Arrays.mismatch(first, entries.getLast().bound());
    int prefixLength = mismatch < 0 ? first.length : mismatch;
    boundEnds = new int[entries.size() + 1];
    boundWords = new long[entries.size()];
    positions = new long[entries.size()];
    lengths = new int[entries.size()];
    cacheAddresses = new AtomicLongArray(entries.size());
    boundEnds[0] = prefixLength;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      boundEnds[index + 1] = boundEnds[index] + entry.bound().length - prefixLength;
      positions[index] = entry.position();
      lengths[index] = entry.length();
    }
    bounds = Arrays.copyOf(first, boundEnds[entries.size()]);
    for (int index = 0; index < entries.size(); index++) {
      byte[] bound = entries.get(index).bound();
      System.arraycopy(bound, prefixLength, bounds, boundEnds[index], bound.length - prefixLength);
      boundWords[index] = readWord(bound, prefixLength);
    }
  }

  /**
   * Returns null if {@code content} is null, empty or of an unknown layout.
   *
   * @param keySuffixBytes what follows the user's key in each bound
   */
  static @Nullable BlockIndex parseBlock(byte @Nullable [] content, int keySuffixBytes) {
    BlockCursor cursor = new BlockCursor();
    if (content == null || !cursor.openBlock(content, content.length)) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    long position = 0;
    long length = 0;
    while (cursor.moveNext(/* hasValueLength= */ false)) {
      if (cursor.sharesPrefix()) {
        long zigzagDelta = cursor.readVarint();
        position += length + TableBlocks.TRAILER_BYTES;
        length += (zigzagDelta >>> 1) ^ -(zigzagDelta & 1);
      } else {
        position = cursor.readVarint();
        length = cursor.readVarint();
      }
      entries.add(
          new Entry(
              cursor.copyKey(keySuffixBytes),
              position,
              Math.toIntExact(length + TableBlocks.TRAILER_BYTES)));
    }
    return entries.isEmpty() ? null : new BlockIndex(entries);
  }

  int getBlockCount() {
    return positions.length;
  }

  long getPosition(int index) {
    return positions[index];
  }

  /** Returns the block's length with its trailer. */
  int getLength(int index) {
    return lengths[index];
  }

  /** Returns the block's last address in the {@link DataBlockCache}. */
  long getCacheAddress(int index) {
    return cacheAddresses.get(index);
  }

  void setCacheAddress(int index, long address) {
    cacheAddresses.setRelease(index, address);
  }

  long getSizeBytes() {
    return OVERHEAD_BYTES + bounds.length + 32L * positions.length;
  }

  /** Returns the first block whose bound is at least {@code key}, or else the last. */
  int findBlock(byte[] key) {
    int order = comparePrefix(key);
    if (order != 0) {
      return order < 0 ? 0 : positions.length - 1;
    }
    long keyWord = readWord(key, boundEnds[0]);
    int low = 0;
    for (int high = positions.length - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      long boundWord = boundWords[middle];
      if (boundWord == keyWord ? isBoundBelow(middle, key) : boundWord < keyWord) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether {@link #findBlock} gives {@code index} or an earlier block for {@code key}. */
  boolean includesKey(int index, byte[] key) {
    int order = comparePrefix(key);
    return index == positions.length - 1 || order < 0 || (order == 0 && !isBoundBelow(index, key));
  }

  /** Returns 8 bytes from {@code offset}, padded with zeros, as a number in their order. */
  private static long readWord(byte[] bytes, int offset) {
    long word = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      word = word << Byte.SIZE | (index < bytes.length ? bytes[index] & 0xff : 0);
    }
    return word ^ Long.MIN_VALUE;
  }

  private int comparePrefix(byte[] key) {
    return Arrays.compareUnsigned(
        key, 0, Math.min(boundEnds[0], key.length), bounds, 0, boundEnds[0]);
  }

  /** {@code key} starts with the common prefix. */
  private boolean isBoundBelow(int index, byte[] key) {
    return Arrays.compareUnsigned(
            bounds, boundEnds[index], boundEnds[index + 1], key, boundEnds[0], key.length)
        < 0;
  }
}
