package io.oxbow.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One index block of a table file: for each block that it lists, an upper bound of its keys and its
 * position. The bounds' common prefix is kept once, so an entry takes about 20 bytes. Immutable.
 */
final class BlockIndex {
  private static final int OVERHEAD_BYTES = 128;

  /** The common prefix, and then the rest of each bound. */
  private final byte[] bounds;

  /** Where the prefix ends, and then where each bound does. */
  private final int[] boundEnds;

  private final long[] positions;
  private final int[] lengths;

  private record Entry(byte[] bound, long position, int length) {}

  private BlockIndex(List<Entry> entries) {
    byte[] first = entries.getFirst().bound();
    int mismatch = Arrays.mismatch(first, entries.getLast().bound());
    int prefixLength = mismatch < 0 ? first.length : mismatch;
    boundEnds = new int[entries.size() + 1];
    positions = new long[entries.size()];
    lengths = new int[entries.size()];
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

  long getSizeBytes() {
    return OVERHEAD_BYTES + bounds.length + 16L * positions.length;
  }

  /** Returns the first block whose bound is at least {@code key}, or else the last. */
  int findBlock(byte[] key) {
    int prefixLength = boundEnds[0];
    int order =
        Arrays.compareUnsigned(key, 0, Math.min(prefixLength, key.length), bounds, 0, prefixLength);
    if (order != 0) {
      return order < 0 ? 0 : positions.length - 1;
    }
    int low = 0;
    for (int high = positions.length - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(
              bounds, boundEnds[middle], boundEnds[middle + 1], key, prefixLength, key.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the bound of a block, or null for the last, which {@link #findBlock} gives all later
   * keys.
   */
  byte @Nullable [] copyBound(int index) {
    if (index == positions.length - 1) {
      return null;
    }
    int length = boundEnds[index + 1] - boundEnds[index];
    byte[] bound = Arrays.copyOf(bounds, boundEnds[0] + length);
    System.arraycopy(bounds, boundEnds[index], bound, boundEnds[0], length);
    return bound;
  }
}
