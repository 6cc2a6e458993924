package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A node of the {@link HistoryIndex}, for the CSNs ({@code fromCsn}, {@code toCsn}].
 *
 * <p>A leaf, at level 0, is one batch. Its pages are {@link Postings}, and {@code position} is that
 * of its {@link BatchDirectory}.
 *
 * <p>A summary tells which of its {@link #CHILD_COUNT} children have a hash. The record at {@code
 * position} has its {@link HashPages} and then its children. A page is the ascending entries as
 * varint distances, and an entry is a prefix of the hash followed by a child's index.
 *
 * <p>All records of a node follow the start of its last batch, so they are retained as long as
 * that.
 */
record IndexNode(int level, long fromCsn, long toCsn, long position) {
  static final int CHILD_INDEX_BITS = 4;
  static final int CHILD_COUNT = 1 << CHILD_INDEX_BITS;

  /** In a summary of a billion entries, one look-up in 70 visits a child in vain. */
  static final int PREFIX_BITS = 36;

  static IndexNode createLeaf(Batch batch) {
    return new IndexNode(0, batch.fromCsn(), batch.toCsn(), batch.directoryPosition());
  }

  static void writeNodes(ByteWriter output, List<IndexNode> nodes) {
    for (IndexNode node : nodes) {
      output.writeByte(node.level);
      output.writeVarint(node.fromCsn);
      output.writeVarint(node.toCsn);
      output.writeVarint(node.position);
    }
  }

  static List<IndexNode> readNodes(ByteReader input) {
    List<IndexNode> nodes = new ArrayList<>();
    while (input.hasRemaining()) {
      nodes.add(
          new IndexNode(
              input.readByte(), input.readVarint(), input.readVarint(), input.readVarint()));
    }
    return nodes;
  }

  boolean isRetained(IndexedLog log) {
    return log.findLastBatchThrough(toCsn) != null;
  }

  HashPages readPages(IndexedLog log) {
    return level == 0
        ? BatchDirectory.readHistoryPages(log, position)
        : HashPages.readFrom(new ByteReader(log.readRecord(position)));
  }

  /** Returns the children of this summary that may have {@code hash}, oldest first. */
  List<IndexNode> findChildren(IndexedLog log, long hash) {
    ByteReader input = new ByteReader(log.readRecord(position));
    ByteReader page = new ByteReader(HashPages.readFrom(input).readPage(log, hash));
    List<IndexNode> children = readNodes(input);
    List<IndexNode> matches = new ArrayList<>();
    long prefix = getPrefix(hash);
    for (long entry = 0; page.hasRemaining() && entry >>> CHILD_INDEX_BITS <= prefix; ) {
      entry += page.readVarint();
      if (entry >>> CHILD_INDEX_BITS == prefix) {
        matches.add(children.get((int) entry & (CHILD_COUNT - 1)));
      }
    }
    return matches;
  }

  /** Returns the hash prefixes in one of this node's pages, ascending and with repetitions. */
  long[] decodePrefixes(byte[] page) {
    if (level == 0) {
      Postings postings = new Postings(fromCsn, page);
      long[] prefixes = new long[postings.getMaxCount()];
      int[] count = {0};
      postings.forEach((hash, _) -> prefixes[count[0]++] = getPrefix(hash));
      Arrays.sort(prefixes, 0, count[0]);
      return Arrays.copyOf(prefixes, count[0]);
    }
    long[] prefixes = new long[page.length];
    int count = 0;
    long entry = 0;
    for (ByteReader input = new ByteReader(page); input.hasRemaining(); ) {
      entry += input.readVarint();
      prefixes[count++] = entry >>> CHILD_INDEX_BITS;
    }
    return Arrays.copyOf(prefixes, count);
  }

  private static long getPrefix(long hash) {
    return hash >>> (Postings.HASH_BITS - PREFIX_BITS);
  }
}
