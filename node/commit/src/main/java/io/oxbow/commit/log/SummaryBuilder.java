package io.oxbow.commit.log;

import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent {@link IndexNode}s into their summary, in bounded steps and with one page of each
 * in memory. The thread that truncates the log owns it.
 */
final class SummaryBuilder {
  /** A step takes about 10 ms. */
  private static final int MAX_STEP_ENTRIES = 256 << 10;

  private final IndexedLog log;
  private final List<IndexNode> children;
  private final List<ChildCursor> cursors = new ArrayList<>();
  private final long[] pagePositions;
  private int pageIndex;
  private long entryCount;

  /** The entries of the page that is being built, in no order. */
  private long[] pageEntries = new long[2048];

  private int pageEntryCount;

  SummaryBuilder(IndexedLog log, List<IndexNode> children) {
    this.log = log;
    this.children = List.copyOf(children);
    children.forEach(child -> cursors.add(new ChildCursor(child, cursors.size())));
    long maxEntryCount = cursors.stream().mapToLong(cursor -> cursor.pages.entryCount()).sum();
    pagePositions = new long[HashPages.computePageCount(maxEntryCount)];
  }

  /** Appends some pages, and returns the summary once it is complete. */
  @Nullable IndexNode runStep() {
    cursors.removeIf(cursor -> !cursor.child.isRetained(log));
    int pageBits = IndexNode.PREFIX_BITS - Integer.numberOfTrailingZeros(pagePositions.length);
    for (long stepEntryCount = 0; pageIndex < pagePositions.length; pageIndex++) {
      if (stepEntryCount >= MAX_STEP_ENTRIES) {
        return null;
      }
      pageEntryCount = 0;
      for (ChildCursor cursor : cursors) {
        stepEntryCount += cursor.addEntriesBelow((pageIndex + 1L) << pageBits);
      }
      pagePositions[pageIndex] = log.appendRecord(encodePage());
    }
    ByteWriter output = new ByteWriter(2 * pagePositions.length + 512);
    output.writeRaw(new HashPages(entryCount, pagePositions).encode());
    IndexNode.writeNodes(output, children);
    return new IndexNode(
        children.getFirst().level() + 1,
        children.getFirst().fromCsn(),
        children.getLast().toCsn(),
        log.appendRecord(output.toByteArray()));
  }

  private byte[] encodePage() {
    Arrays.sort(pageEntries, 0, pageEntryCount);
    ByteWriter output = new ByteWriter(4 * pageEntryCount + 8);
    for (int index = 0; index < pageEntryCount; index++) {
      output.writeVarint(pageEntries[index] - (index == 0 ? 0 : pageEntries[index - 1]));
    }
    entryCount += pageEntryCount;
    return output.toByteArray();
  }

  /** Reads one child's distinct hash prefixes in ascending order. */
  private final class ChildCursor {
    final IndexNode child;
    final HashPages pages;
    private final int childIndex;
    private int nextPageIndex;
    private long[] prefixes = {};
    private int prefixIndex;

    ChildCursor(IndexNode child, int childIndex) {
      this.child = child;
      this.childIndex = childIndex;
      pages = child.readPages(log);
    }

    /** Adds the entries below {@code endPrefix} to the page, and returns how many it has read. */
    int addEntriesBelow(long endPrefix) {
      int readCount = 0;
      for (; hasPrefix() && prefixes[prefixIndex] < endPrefix; prefixIndex++, readCount++) {
        if (prefixIndex == 0 || prefixes[prefixIndex] != prefixes[prefixIndex - 1]) {
          if (pageEntryCount == pageEntries.length) {
            pageEntries = Arrays.copyOf(pageEntries, 2 * pageEntryCount);
          }
          pageEntries[pageEntryCount++] =
              (prefixes[prefixIndex] << IndexNode.CHILD_INDEX_BITS) | childIndex;
        }
      }
      return readCount;
    }

    private boolean hasPrefix() {
      while (prefixIndex == prefixes.length && nextPageIndex < pages.positions().length) {
        prefixes = child.decodePrefixes(log.readRecord(pages.positions()[nextPageIndex++]));
        prefixIndex = 0;
      }
      return prefixIndex < prefixes.length;
    }
  }
}
