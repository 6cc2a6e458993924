package io.oxbow.commit.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts cache entries by key and keeps the newest of each key. It is a most-significant-digit sort
 * over several key bytes at a time: each pass packs a digit and an index into one long, so the
 * comparisons touch one dense array instead of the scattered keys.
 */
public final class EntrySorter {
  private static final int DIGIT_LENGTH_BITS = 3;
  private static final int MAX_DIGIT_BYTES = 7;
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final CacheWindow window;
  private final long[] addresses;
  private final long[] packed;
  private final long[] scratch;
  private int outputCount;

  private EntrySorter(CacheWindow window, long[] addresses) {
    this.window = window;
    this.addresses = addresses;
    this.packed = new long[addresses.length];
    this.scratch = new long[addresses.length];
  }

  /** Returns the newest entry of each key in key order. It overwrites the ascending input. */
  public static long[] sortLatest(CacheWindow window, long[] addresses) {
    if (addresses.length < 2) {
      return addresses;
    }
    Prefetching.loadKeys(window, addresses);
    EntrySorter sorter = new EntrySorter(window, addresses);
    sorter.sortRange(0, addresses.length, 0);
    return Arrays.copyOf(addresses, sorter.outputCount);
  }

  /** Sorts two or more entries whose keys agree on {@code depth} bytes, and emits them. */
  private void sortRange(int from, int to, int depth) {
    int digitDepth = findCommonPrefixLength(from, to, depth);
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    int digitBytes =
        Math.min(MAX_DIGIT_BYTES, (Long.SIZE - 1 - DIGIT_LENGTH_BITS - indexBits) / Byte.SIZE);
    for (int index = from; index < to; index++) {
      scratch[index] = addresses[index];
      packed[index] =
          readDigit(addresses[index], digitDepth, digitBytes) << indexBits | (index - from);
    }
    Arrays.sort(packed, from, to);
    long indexMask = (1L << indexBits) - 1;
    for (int index = from; index < to; index++) {
      addresses[index] = scratch[from + (int) (packed[index] & indexMask)];
    }
    for (int start = from, end; start < to; start = end) {
      long digit = packed[start] >>> indexBits;
      end = start + 1;
      while (end < to && packed[end] >>> indexBits == digit) {
        end++;
      }
      boolean keyEnded = (digit & ((1 << DIGIT_LENGTH_BITS) - 1)) < digitBytes;
      if (end - start == 1 || keyEnded) {
        addresses[outputCount++] = addresses[end - 1];
      } else {
        sortRange(start, end, digitDepth + digitBytes);
      }
    }
  }

  /** Returns the key's bytes from {@code depth}, padded with zeros, and then how many it has. */
  private long readDigit(long address, int depth, int digitBytes) {
    byte[] segment = window.getSegment(address);
    int offset = CacheWindow.getKeyOffset(address) + depth;
    int length = Math.min(digitBytes, CacheWindow.getKeyLength(segment, address) - depth);
    if (length == 0) {
      return 0;
    }
    // The entry's header precedes the key, so the word that ends with the digit is in the segment.
    long word = (long) BIG_ENDIAN_LONG.get(segment, offset + length - Long.BYTES);
    long digit = word & (-1L >>> (Long.SIZE - Byte.SIZE * length));
    return digit << (Byte.SIZE * (digitBytes - length) + DIGIT_LENGTH_BITS) | length;
  }

  private int findCommonPrefixLength(int from, int to, int depth) {
    byte[] first = window.getSegment(addresses[from]);
    int firstOffset = CacheWindow.getKeyOffset(addresses[from]);
    int length = CacheWindow.getKeyLength(first, addresses[from]);
    for (int index = to - 1; index > from && length > depth; index--) {
      long address = addresses[index];
      byte[] segment = window.getSegment(address);
      int offset = CacheWindow.getKeyOffset(address);
      int mismatch =
          Arrays.mismatch(
              first,
              firstOffset + depth,
              firstOffset + length,
              segment,
              offset + depth,
              offset + CacheWindow.getKeyLength(segment, address));
      if (mismatch >= 0) {
        length = depth + mismatch;
      }
    }
    return length;
  }
}
