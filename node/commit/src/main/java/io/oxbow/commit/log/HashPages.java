package io.oxbow.commit.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * The records of the log that hold one {@link IndexNode}'s entries: a page for each prefix of the
 * hash, so their number is a power of two.
 */
record HashPages(long entryCount, long[] positions) {
  /** A page then has 2 to 9 KB. */
  private static final int MAX_MEAN_PAGE_ENTRIES = 1024;

  /** A look-up reads all positions, so beyond this number the pages grow instead. */
  private static final int MAX_PAGE_COUNT = 8192;

  /** Returns the number of pages for at most {@code entryCount} entries. */
  static int computePageCount(long entryCount) {
    return (int)
        Math.min(MAX_PAGE_COUNT, Long.highestOneBit(2 * (entryCount / MAX_MEAN_PAGE_ENTRIES) + 1));
  }

  static int computePageIndex(long hash, int pageCount) {
    return (int) (hash >>> (Postings.HASH_BITS - Integer.numberOfTrailingZeros(pageCount)));
  }

  static HashPages readFrom(ByteReader input) {
    long entryCount = input.readVarint();
    long[] positions = new long[input.readLength()];
    for (int index = 0; index < positions.length; index++) {
      positions[index] = input.readVarint() + (index == 0 ? 0 : positions[index - 1]);
    }
    return new HashPages(entryCount, positions);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(2 * positions.length + 32);
    output.writeVarint(entryCount);
    output.writeVarint(positions.length);
    for (int index = 0; index < positions.length; index++) {
      output.writeVarint(positions[index] - (index == 0 ? 0 : positions[index - 1]));
    }
    return output.toByteArray();
  }

  /** Returns the page that has every entry of {@code hash}. */
  byte[] readPage(IndexedLog log, long hash) {
    return log.readRecord(positions[computePageIndex(hash, positions.length)]);
  }
}
