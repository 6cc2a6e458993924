package io.oxbow.testkit;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The bytes of a simulated file, in pages that copies share until one of them writes. A page of
 * zeros, such as a log's preallocated space, takes no memory. See journal/simulator-cost.md.
 */
final class FileImage {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  /** Every byte from {@link #size} on is zero. */
  private byte[][] pages = new byte[0][];

  /** The indexes of the pages that no other image refers to. */
  private final BitSet exclusivePages = new BitSet();

  private int size;

  int getSize() {
    return size;
  }

  void read(int position, byte[] target, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int pageOffset = (position + copied) % PAGE_BYTES;
      int count = Math.min(length - copied, PAGE_BYTES - pageOffset);
      byte[] page = pages[(position + copied) / PAGE_BYTES];
      System.arraycopy(page, pageOffset, target, offset + copied, count);
      copied += count;
    }
  }

  @SuppressWarnings("ReferenceEquality") // ZERO_PAGE is a sentinel.
  void write(int position, byte[] source, int offset, int length) {
    extendTo(position + length);
    for (int copied = 0; copied < length; ) {
      int pageIndex = (position + copied) / PAGE_BYTES;
      int pageOffset = (position + copied) % PAGE_BYTES;
      int count = Math.min(length - copied, PAGE_BYTES - pageOffset);
      int start = offset + copied;
      if (pages[pageIndex] != ZERO_PAGE
          || !Arrays.equals(source, start, start + count, ZERO_PAGE, 0, count)) {
        System.arraycopy(source, start, getWritablePage(pageIndex), pageOffset, count);
      }
      copied += count;
    }
  }

  /** Zeroes the bytes from {@code start} to {@code end} that the file has. */
  void zeroRange(int start, int end) {
    int limit = Math.min(end, size);
    for (int position = start; position < limit; position += PAGE_BYTES) {
      write(position, ZERO_PAGE, 0, Math.min(PAGE_BYTES, limit - position));
    }
  }

  /** Has no effect on a file of at most {@code newSize} bytes. */
  void truncate(int newSize) {
    zeroRange(newSize, size);
    size = Math.min(size, newSize);
  }

  void flipBit(long bitIndex) {
    int position = (int) (bitIndex / Byte.SIZE);
    if (position < size) {
      byte[] page = getWritablePage(position / PAGE_BYTES);
      int pageOffset = position % PAGE_BYTES;
      page[pageOffset] = (byte) (page[pageOffset] ^ (1 << (bitIndex % Byte.SIZE)));
    }
  }

  FileImage copy() {
    FileImage copy = new FileImage();
    copy.pages = pages.clone();
    copy.size = size;
    exclusivePages.clear();
    return copy;
  }

  private void extendTo(int minimumSize) {
    int oldCount = pages.length;
    int requiredCount = Math.ceilDiv(minimumSize, PAGE_BYTES);
    if (requiredCount > oldCount) {
      pages = Arrays.copyOf(pages, Math.max(requiredCount, 2 * oldCount));
      Arrays.fill(pages, oldCount, pages.length, ZERO_PAGE);
    }
    size = Math.max(size, minimumSize);
  }

  private byte[] getWritablePage(int pageIndex) {
    if (!exclusivePages.get(pageIndex)) {
      pages[pageIndex] = pages[pageIndex].clone();
      exclusivePages.set(pageIndex);
    }
    return pages[pageIndex];
  }
}
