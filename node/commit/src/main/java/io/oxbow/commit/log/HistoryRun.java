package io.oxbow.commit.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;

/**
 * The postings of the CSNs after {@code fromCsn}, through the end of the batch that holds the run.
 * They lie in records of the log, one page for each suffix of the hash, each in CSN order.
 */
final class HistoryRun {
  /** A page then has 4 to 9 KB. */
  private static final int MAX_MEAN_PAGE_POSTINGS = 1024;

  private final long fromCsn;
  private final long[] pagePositions;

  private HistoryRun(long fromCsn, long[] pagePositions) {
    this.fromCsn = fromCsn;
    this.pagePositions = pagePositions;
  }

  /** Appends the pages of {@code postings}, whose CSNs ascend. */
  static HistoryRun append(IndexedLog log, long fromCsn, Postings postings) {
    Postings[] pages =
        new Postings[Integer.highestOneBit(2 * (postings.size() / MAX_MEAN_PAGE_POSTINGS) + 1)];
    Arrays.setAll(pages, _ -> new Postings());
    for (int index = 0; index < postings.size(); index++) {
      long hash = postings.getHash(index);
      pages[getPageIndex(hash, pages.length)].add(hash, postings.getCsn(index));
    }
    return new HistoryRun(
        fromCsn,
        Arrays.stream(pages).mapToLong(page -> log.appendRecord(page.encode(fromCsn))).toArray());
  }

  static HistoryRun decode(byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    long fromCsn = input.readVarint();
    long[] positions = new long[Math.toIntExact(input.readVarint())];
    for (int index = 0; index < positions.length; index++) {
      positions[index] = input.readVarint() + (index == 0 ? 0 : positions[index - 1]);
    }
    return new HistoryRun(fromCsn, positions);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(2 * pagePositions.length + 32);
    output.writeVarint(fromCsn);
    output.writeVarint(pagePositions.length);
    for (int index = 0; index < pagePositions.length; index++) {
      output.writeVarint(pagePositions[index] - (index == 0 ? 0 : pagePositions[index - 1]));
    }
    return output.toByteArray();
  }

  long getFromCsn() {
    return fromCsn;
  }

  /** Returns the page that has every posting of {@code hash}. */
  Postings readPage(IndexedLog log, long hash) {
    return Postings.decode(
        log.readRecord(pagePositions[getPageIndex(hash, pagePositions.length)]), fromCsn);
  }

  Postings readAllPages(IndexedLog log) {
    Postings postings = new Postings();
    for (long position : pagePositions) {
      postings.addAll(Postings.decode(log.readRecord(position), fromCsn));
    }
    return postings;
  }

  private static int getPageIndex(long hash, int pageCount) {
    return (int) hash & (pageCount - 1);
  }
}
