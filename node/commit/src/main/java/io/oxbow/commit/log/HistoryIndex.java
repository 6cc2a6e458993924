package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.engine.record.RecordKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that changed a record. The index is a forest of {@link IndexNode}s inside the
 * write log, so it is checkpointed and truncated with it. Each batch ends with its leaf, and {@link
 * HistorySummaries} adds the upper levels later. A look-up reads one page of each root, at most 15
 * of each level once the summaries have caught up, and descends only where the key has changed.
 *
 * <p>Any thread may call the public methods, which block on the disk.
 */
public final class HistoryIndex {
  /** A posting's word, and a distance of up to 16,383 CSNs. */
  private static final int LEAF_POSTING_BYTES = 9;

  /** Each posting goes to a random page, so the ends of all pages must fit in the L1 cache. */
  private static final int MAX_LEAF_PAGE_COUNT = 256;

  private HistoryIndex() {}

  /**
   * Returns up to {@code limit} CSNs below {@code beforeCsn} at which {@code key} changed,
   * descending.
   */
  public static List<Long> findCsns(WriteLog log, RecordKey key, long beforeCsn, int limit) {
    return findCsns(log, key, 0, beforeCsn, limit);
  }

  /** The same for the CSNs above {@code afterCsn}. */
  public static List<Long> findCsns(
      WriteLog log, RecordKey key, long afterCsn, long beforeCsn, int limit) {
    IndexedLog batches = log.getBatches();
    Search search = new Search(batches, Postings.hashKey(key), afterCsn, beforeCsn, limit);
    // A record enters its batch before it leaves the recent ones, so this order misses none.
    log.listRecentPostings().forEach(search::addMatches);
    HistorySummaries.Roots roots = log.getHistorySummaries().getRoots();
    for (Batch batch = batches.findLastBatch();
        batch != null && batch.toCsn() > Math.max(afterCsn, roots.getEndCsn()) && !search.isFull();
        batch = batches.findLastBatchThrough(batch.fromCsn())) {
      search.visitNode(IndexNode.createLeaf(batch));
    }
    roots.nodes().reversed().forEach(search::visitNode);
    return search.csns;
  }

  /** Appends the leaf of the batch that starts after {@code fromCsn} and has {@code postings}. */
  static HashPages appendLeaf(IndexedLog log, long fromCsn, List<Postings> postings) {
    long count = postings.stream().mapToLong(Postings::getMaxCount).sum();
    Postings.Builder[] pages =
        new Postings.Builder[Math.min(MAX_LEAF_PAGE_COUNT, HashPages.computePageCount(count))];
    // A quarter more than the mean, so that few pages grow.
    int pageBytes = Math.toIntExact(count * LEAF_POSTING_BYTES * 5 / 4 / pages.length);
    Arrays.setAll(pages, _ -> new Postings.Builder(fromCsn, pageBytes));
    for (Postings part : postings) {
      part.forEach(
          (hash, csn) ->
              pages[HashPages.computePageIndex(hash, pages.length)].addPosting(hash, csn));
    }
    return new HashPages(
        count,
        Arrays.stream(pages)
            .mapToLong(page -> log.appendRecord(page.takePostings().encoded()))
            .toArray());
  }

  /**
   * Returns the postings of the CSNs ({@code fromCsn}, {@code toCsn}], which must be in committed
   * batches, for {@link BatchWriter#addPostings}.
   */
  public static byte[] exportPostings(WriteLog log, long fromCsn, long toCsn) {
    IndexedLog batches = log.getBatches();
    List<Postings> pages = new ArrayList<>();
    var _ =
        batches.<@Nullable Void>readBatches(
            fromCsn,
            following -> {
              following.stream()
                  .takeWhile(batch -> batch.fromCsn() < toCsn)
                  .forEach(batch -> readLeaf(batches, batch, pages));
              return null;
            });
    long[] hashes = new long[pages.stream().mapToInt(Postings::getMaxCount).sum()];
    long[] csns = new long[hashes.length];
    int[] count = {0};
    for (Postings page : pages) {
      page.forEach(
          (hash, csn) -> {
            if (fromCsn < csn && csn <= toCsn) {
              hashes[count[0]] = hash;
              csns[count[0]] = csn;
              count[0]++;
            }
          });
    }
    long[] sortedCsns = Arrays.copyOf(csns, count[0]);
    Arrays.sort(sortedCsns);
    // Each is a CSN's rank and an index of hashes. A distance would not fit across a start record.
    long[] sortKeys = new long[count[0]];
    Arrays.setAll(
        sortKeys, index -> ((long) Arrays.binarySearch(sortedCsns, csns[index]) << 32) | index);
    Arrays.sort(sortKeys);
    Postings.Builder sorted = new Postings.Builder(0, LEAF_POSTING_BYTES * count[0]);
    for (int index = 0; index < count[0]; index++) {
      sorted.addPosting(hashes[(int) sortKeys[index]], sortedCsns[index]);
    }
    return sorted.takePostings().encoded();
  }

  private static void readLeaf(IndexedLog log, Batch batch, List<Postings> pages) {
    for (long position : IndexNode.createLeaf(batch).readPages(log).positions()) {
      pages.add(new Postings(batch.fromCsn(), log.readRecord(position)));
    }
  }

  /** Collects one hash's CSNs from lists of postings, newest list first. The lists may overlap. */
  private static final class Search {
    final List<Long> csns = new ArrayList<>();
    private final IndexedLog log;
    private final long hash;
    private final long afterCsn;
    private final int limit;
    private long beforeCsn;

    Search(IndexedLog log, long hash, long afterCsn, long beforeCsn, int limit) {
      this.log = log;
      this.hash = hash;
      this.afterCsn = afterCsn;
      this.beforeCsn = beforeCsn;
      this.limit = limit;
    }

    boolean isFull() {
      return csns.size() == limit;
    }

    void visitNode(IndexNode node) {
      if (!isFull() && node.toCsn() > afterCsn && node.fromCsn() + 1 < beforeCsn) {
        // The lock is taken for each node, so that truncation never waits for a whole look-up.
        log.readBatches(0, _ -> searchNode(node)).reversed().forEach(this::visitNode);
      }
    }

    /** Adds a leaf's matches, or returns the children of a summary that may have some. */
    private List<IndexNode> searchNode(IndexNode node) {
      if (!node.isRetained(log)) {
        return List.of();
      }
      if (node.level() > 0) {
        return node.findChildren(log, hash);
      }
      addMatches(new Postings(node.fromCsn(), node.readPages(log).readPage(log, hash)));
      return List.of();
    }

    void addMatches(Postings postings) {
      if (isFull()) {
        return;
      }
      LongStream.Builder ascending = LongStream.builder();
      postings.forEach(
          (postingHash, csn) -> {
            if (postingHash == hash && csn > afterCsn) {
              ascending.add(csn);
            }
          });
      long[] matches = ascending.build().toArray();
      for (int index = matches.length - 1; index >= 0 && !isFull(); index--) {
        if (matches[index] < beforeCsn) {
          beforeCsn = matches[index];
          csns.add(beforeCsn);
        }
      }
    }
  }
}
